# W175: a subquery on a temporary table takes the outer table's `ctid` or `xmin`

**Found by** independent testing of the drivers and connectors, at 0d2f2c1.

**How it showed.** `SELECT … FROM booking WHERE ctid IN (SELECT ctid FROM work)` gives every row.

**Cause.** In the row store the table is a `WITH` query, which has no system columns. `check_nothing_hidden` (`query/src/row_store/enclosed.rs`) guards `tableoid` alone.

**Fix.** A query that takes a temporary table along is refused if it has a system column's bare name. With its table's name it means the right one, or fails.

**Cost.** So is one that means a lasting table's ([B250](B250-an-alias-xmin-is-refused.md)).

**Test.** `tests/bugs/drivers/subquery_takes_the_outer_tables_ctid.sh`, which fails at 0d2f2c1.
