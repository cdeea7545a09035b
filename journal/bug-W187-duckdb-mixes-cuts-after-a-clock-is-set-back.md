# W187: A DuckDB transaction silently mixes two cuts when the clock is set back

**Found by** independent testing of the fixes to prepared statements, cursors and temporary tables.

DuckDB and the query node share one clock, which steps back by 2 s or 30 s while a transaction is open. It counts 3 rows in one table and 4 in another, though each commit writes both. W181's fix had assumed that it gets an error.

**Cause.** 2e80b9e8. `forget_the_future` (`crates/columns/lake/src/rest/served.rs`) begins again from the clock's new time, so later cuts count from before the open transaction began, and it takes them for its own.

**Open,** and not tried. Such a transaction began at a time that is now in the node's future, as with a client whose clock is ahead (W115). W181's fix stays, since without it every new transaction reads an old cut for as long as the clock was ahead.

**Test.** `tests/bugs/prepared/duckdb_mixes_cuts_after_a_clock_is_set_back.sh`. It passes on 0d2f2c1. On 2422e60 the script's control already fails.
