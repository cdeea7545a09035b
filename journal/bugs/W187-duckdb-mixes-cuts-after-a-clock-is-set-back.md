# W187: A DuckDB transaction silently mixes two cuts when the clock is set back

**Found by** independent testing of the fixes to prepared statements, cursors and temporary tables.

DuckDB and the query node share one clock, which steps back by 2 s or 30 s while a transaction is open. It counts 3 rows in one table and 4 in another, though each commit writes both. W181's fix had assumed that it gets an error.

**Cause.** 2e80b9e8. `forget_the_future` (`crates/columns/lake/src/rest/served.rs`) begins again from the clock's new time, so later cuts count from before the open transaction began, and it takes them for its own.

**Why no answer will do.** Take a time that the clock shows twice. A transaction that began at its first showing has the old cut, and must keep it. One that begins at its second must get the new cut.
Both send the same requests, and pick from the same log by the same time. So that time can only fail.

**Fix.** The node compares its wall clock with the monotonic one four times a second, and at each request (`rest/clock.rs`). It remembers the spans that the wall clock has shown.
After a step back, DuckDB's log has a failing snapshot for all of them, whose name says why (`iceberg/history.rs`). All other times are served as W181's fix has it.

**Weighed, and not built.**

- Failing only the times that are still in the node's future. The open transaction then mixes cuts once the clock has passed its start again. The second script waits for that.
- Refusing DuckDB until the clock has reached the latest time that it ever showed. A clock that was a year ahead for a second would close the catalog for a year. With spans it closes that one second.

**Cost.** After a steady clock is set back by an hour, DuckDB fails for that hour, or until the query node restarts. Other engines ask for no time, and go on.

**Left to [W115](W115-duckdb-reads-two-cuts.md).** A node that restarts forgets the spans. To it, a transaction that is still open is one of a client whose clock is ahead.
Keeping them would take a write to the node's disk before each answer, and that disk may be empty after a restart. `prepared/duckdb_mixes_cuts_if_the_node_forgets_the_step.sh` is expected to fail.

**Test.** `tests/bugs/prepared/duckdb_mixes_cuts_after_a_clock_is_set_back.sh`. It passes on 0d2f2c1. On 2422e60 the script's control already fails.
It and `prepared/duckdb_goes_on_once_the_clock_has_caught_up.sh` fail at 2fa8cb02.
