# S722: a role read values that were never committed

**Found by** independent testing of what other engines read, at 6473b158.

**How it showed.** A transaction loaded 100,000 rows, and blanked or deleted the private ones before it committed. The Parquet files that a role with `SELECT` got had 16,000 of those values.

**Cause.** A large transaction's rows are taken in before it commits, and those that it takes back are only masked. A part of the tail was written with its masked rows, so that later positions can use the same file.

**Fix.** A part remembers which rows lived at the commit, and only those are written (`Born::committed`). Copying the part at the commit would also do, but every query would wait for that copy.

**Cost.** None measured: the mask is shared with the part's own.

**Left.** Rows that were committed, and deleted before their table became a partition: [S840](S840-deleted-rows-of-an-attached-table.md).

**Test.** `lake/role_reads_rows_that_were_never_committed.sh`.
