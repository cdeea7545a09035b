# W52 and W60: rows that are older than a column's default

W52 was found by independent review, and W60 by independent testing.

**How it showed.** After `ADD plan text DEFAULT 'free'`, Spark's `WHERE plan = 'free'` counted 0 of 1,000 (W52). After `ADD b float8 DEFAULT 1 / 1.1`,
DuckDB and pyiceberg read a neighbouring number in the older rows (W60).

**Cause.** The default was the field's `initial-default`. Java's reader takes a field that a file lacks for null when it filters, as pyiceberg
does for dates. W60 was ours: the default went through a JSON parser that is not exact.

**Fix.** No default is published, and the code for them is gone. A table with a file that lacks such a column is written anew. That one rule covers
the `ALTER` and the upgrade. Hiding the column until compaction had reached every file would have cost no rewrite, but could take days.

**Test.** `outside.py` fails on any `initial-default`. `schema_changes_with_and_without_new_files` has the defaults, W60's too, among the changes that
make new files, where it had them among those that do not.

**Cost.** `ADD COLUMN … DEFAULT` is instant in PostgreSQL, and now costs the lake a pass over the table, during which other engines are refused it.
Upstream has mended Java's reader after 1.11.0. Once older ones are rare, defaults can come back.
