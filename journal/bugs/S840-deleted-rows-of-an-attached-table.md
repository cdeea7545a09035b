# S840: a parent's reader gets the rows that were deleted before a partition was attached (open)

**Found by** independent testing of what other engines read, at 6473b158, beside [S722](S722-rows-that-were-never-committed.md).

**How it shows.** A row is deleted from a staging table, which is then attached. A role that may read only the parent finds the row in its Parquet files.

**Cause.** A file is served with its dead rows and a deletion vector. Nothing records when a table joined its parent, or when each row died.

**Weighed, and not built.**

- Convert every file with dead rows, for a role that may not read the partition itself. That is most roles, and conversion stops at 128 MiB, so they would lose every large partitioned table.
- Do so only for a table that was not created as a partition. Tools that create a table and then attach it would lose theirs for good.
- Have the publisher write a table anew when it gains a parent, and convert until then. That is right, but the debt must outlive a held-back table and a restart, so the cut needs a new format.

**Test.** `lake/attached_partition_shows_its_deleted_rows.sh`, which is expected to fail.
