# W181: after a query node's clock was ahead, DuckDB silently reads an old cut

**Found by** independent testing of the core: the promise check's `jumping_clock` broke P39 51 times in one run.

**How it showed.** The node's wall clock was ten minutes ahead for one request, and was set right. After each later commit and `checkpoint`, a new DuckDB counted the old rows. The status said that all is well.

**Cause.** W115's fix. `asked` in `lake/src/rest/served.rs` never falls, and each new cut counts from after it. So all later cuts lie in DuckDB's future until the true time has caught up, or the node restarts. 2422e60 does not have it.

**Fix.** A node that finds its last request or cut in the future forgets the cuts that it has served, as a restart does. Lowering the time alone could give one transaction two cuts.

**Cost.** A transaction of DuckDB's that is open when the clock is set back could mix cuts, until [W187](W187-duckdb-mixes-cuts-after-a-clock-is-set-back.md) was mended. While the node's clock is still ahead, DuckDB's is behind it, and by reading can get a cut that is older by as much.

**Test.** `tests/bugs/tally/duckdb_stays_behind_after_a_clock_was_ahead.sh`, which fails at 0d2f2c1.
