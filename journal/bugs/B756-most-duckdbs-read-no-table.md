# B756: DuckDB 2.0.0, and 1.5.0 to 1.5.3, read no table

**Found by** independent testing of what other engines read, at 6473b158.

**How it showed.** 2.0.0 failed in the default warehouse with "does not contain a metadata-log". The others failed in all three, with errors that blamed time travel or a clock.

**Cause.** Every release from 1.5 on was taken to search `snapshot-log`, and got snapshots of the year 9999. Only 1.5.4 and 1.5.5 do.

**Fix.** [Each tested release is steered in its own way, and no other is](../840-only-tested-releases-of-duckdb-are-steered.md).

**Cost.** 1.5.0 to 1.5.2, and releases that are newer than the tests, are refused the default warehouse, and told to attach `@now`.

**Tests.** `lake/most_duckdbs_read_no_table.sh` and `lake/each_duckdb_reads_the_last_commit_or_is_refused.sh`.
