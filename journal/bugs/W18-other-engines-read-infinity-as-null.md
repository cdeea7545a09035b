# W18: other engines read `'infinity'` as NULL

**How it showed.** `WHERE valid_to > '2030-01-01'` missed the rows that are valid for ever, and `IS NULL` found them. So with all else that overflows.

**Cause.** Such a value is null in its own field, and its text is in `c__overflow`. A query that did not know got no error.

**Fix.** While a live row overflows, the schema calls the field `c__partial`, so a query that names `c` fails. Files are read by field ids, and do not change.
The overflow field used to be in the schema while any file had such a value, deleted or not. Now it must be in a live row, so that a column is
readable again when the row has gone. The counts mostly settle that. If they do not, the publisher reads that one field of the files in question.

The catalog names the fields as it answers, so snapshots of a6a0212 are covered at once. In those a deleted row still counts until the table is next written.

**Test.** `exactness/outside`: every table is read under these names, and may have no overflow field that is all null;
`a_column_has_its_name_again_once_no_live_row_overflows`. `outside.py` expected the old names, and was changed.

**Cost.** Queries that knew of `c__overflow` must say `c__partial` for `c`. One such value makes the whole column's name fail. The publisher's reading is unmeasured.

**Checked independently.** Infinite and NaN defaults of added columns, renamed columns, heirs, names that collide, 24:00:00, compaction, tables of a6a0212, and odd rows that come and go among
300,000: DuckDB was right or failed, and other columns stayed readable. A `numeric` without a precision is still a string, so its `max` goes by text.

**Checked independently, under migrations.** See [W1](W1-duckdb-applies-the-wrong-vector.md). It held.
