# W711: DuckDB answered time travel with the present

**Found by** independent testing of what other engines read, at 6473b158.

**How it showed.** For a time before a `DELETE`, 2.0.0's `AT` and 1.5.5's `iceberg_scan` gave the 10 rows that were left, and not 100 or an error.

**Cause.** A pinned snapshot counted from ten minutes back, for clocks that are behind. Only a check in 1.5's `AT` kept time travel from it. The metadata file, which `iceberg_scan` reads, was backdated too.

**Fix.** The file has true dates. The answer is backdated only for [a tested release](../840-only-tested-releases-of-duckdb-are-steered.md), and in the same function time travel is barred in that release's way (`rest/dates.rs`).
The time of `@now` is now taken after its position, so the snapshot never counts from before a commit that it has.

**A wrong guess.** The report would backdate only for releases that search the log. But 2.0.0 refuses metadata that is newer than its transaction, so it needs `last-updated-ms` backdated, with no entry in the log.

**Cost.** An untested release whose clock is behind fails in `@now` until its clock reaches the position's time. A time after the snapshot's can still give that snapshot, as in any Iceberg table.

**Tests.** `lake/duckdb_2_travels_to_the_present.sh`, `lake/duckdb_scan_travels_to_the_present.sh`, and `lake/each_duckdb_reads_the_last_commit_or_is_refused.sh`.
