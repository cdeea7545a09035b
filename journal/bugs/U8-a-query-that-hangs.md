# U8: a query that hangs with no CPU in use, and "inner future panicked"

**How it showed.** `sql/query_out_of_memory_hangs.sh`: a grouped join on seven threads, whose held side runs out of memory, stood until it was cancelled.
A small query hid this, since it is polled once more when it moves to the large lane.

**Cause.** All of a join's threads wait for its held side in one shared future, and whichever comes first computes it. Work that is stopped unwinds.
A shared future that unwinds is poisoned, and wakes none of those that wait for it. DataFusion's task that would pass the error on is stopped too.
A shared subquery (`lower/shared.rs`) is such a future as well. Whoever does poll it afterwards panics with "inner future panicked during poll".
That is the only place with those words. It takes a task that was already running when the work was stopped, and it ends only that statement.

**Fix.** A query's first task is polled every 200 ms, so it unwinds once the work is stopped, whatever sleeps below it. A task that panics stops the work too,
and no batch and no end of work that was stopped reaches the client (`query/src/engine/work.rs`).

**Test.** `analytic/hostile`: `a_query_whose_one_thread_runs_out_of_memory_ends`. A real panic in one task has no test.

**Cost.** A timer for each batch. It was not measured.

**Not reproduced.** The line in the log itself, which can still appear. The hang of [journal 21](../21-what-generated-queries-found.md) went with the dynamic
filters, which stay off, and may have had another cause.

**Checked independently.** Four sessions sent 500 joins, unions, shared and guarded subqueries to a node of 500 MB, with cancels and timeouts at random. Each was answered in full or failed,
and none hung. One session was ended, probably as the largest when memory ran out. By reading, every batch and the end pass the check for stopped work.

**No expected failure for the rest.** The local store that ended silently, the stalls of 10 to 40 s, and the primary that stopped under [B154](B154-a-load-of-partitions-holds-up-others.md)'s load have no known trigger for a script to pull.
B154's load was run once more at 0d2f2c1, on one busy core, and no connection was lost. The other two were not tried again.
