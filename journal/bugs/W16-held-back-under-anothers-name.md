# W16: a held-back table was served under another table's name

**How it showed.** After filling `staging` and renaming it to `price`, other engines read `price` as empty, at a position where it had 1,000 rows.

**Cause.** The catalog looked the name up in the newest cut, and gave that table's rows from an earlier position.

**Fix.** For a held-back table it also reads the cut at the table's own position. Unless the database, the schema and the name were the same there, and the table
was a parent then just if it is now, it answers 503 until the table has caught up.

**Test.** `analytic/isolation`: `a_held_back_table_is_not_served_under_a_name_that_was_anothers`.

**Cost.** Such a table cannot be loaded while it is held back. Loading any held-back table reads one more cut, mostly from the cache; unmeasured. No format changes.

**Checked independently.** The test fails once the comparison of names is taken out.
