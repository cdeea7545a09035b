# W156: a prepared statement outlived its temporary table

**Found by** independent testing of analysts' programs, at 1669b5b.

**How it showed.** A loop set the time zone, emptied a temporary table and filled it. Once the driver had prepared the statements, literals kept one zone.

**Cause.** A temporary table did not count among a statement's relations.

**Fix.** It does, and so does the target of a change. While it is unchanged, a literal that would now be read otherwise is refused, as with a lasting table.

**Test.** `tests/bugs/programs/prepared_statement_outlives_its_temporary_table.sh`, which fails at 1669b5b.

## `CREATE TABLE AS`, `DECLARE` and `set_config`

These read their literals anew at each run, since only plain queries and changes remembered a reading. Now they remember too.

That alone would have spoiled a case that was right. To PostgreSQL a session's first temporary table changes the search path, so the second run of a prepared `CREATE TEMP TABLE AS` is analysed anew.
The path that a statement remembers now says whether the session has made one. That mends plain queries too.

**Cost.** Such a statement that reads a table is refused if a literal would now be read otherwise, as a query is.

**Test.** `tests/bugs/analysts/prepared_creation_rereads_its_literals.sh`, which fails at 0d2f2c1.
