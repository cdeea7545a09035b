# S722: a role read values that were never committed

**Found by** independent testing of what other engines read, at 6473b158.

**How it showed.** A transaction loaded 100,000 rows, and blanked or deleted the private ones before it committed. The Parquet files that a role with `SELECT` got had 16,000 of those values.

**Cause.** A large transaction's rows are taken in before it commits, and those that it takes back are only masked. A part of the tail was written with its masked rows, so that later positions can use the same file.

**Fix.** A part marks the rows that end in the step of their birth, and those are not written (`Born::committed`). Copying the part at the commit would also do, but every query would wait for that copy.

**A failed attempt.** The first fix kept the rows that lived when the foreseen rows were appended. But what a transaction does just before its commit comes after that, in the same step.
Independent testing found it, by leaving out the pause before the `COMMIT` (`lake/role_reads_rows_taken_back_just_before_the_commit.sh`).

**Cost.** One more bit for each row of such a part.

**Left.** Rows that were committed, and deleted before their table became a partition: [S840](S840-deleted-rows-of-an-attached-table.md).

**Test.** `lake/role_reads_rows_that_were_never_committed.sh`.
