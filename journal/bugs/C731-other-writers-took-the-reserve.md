# C731: autovacuum, parallel workers, large objects and deferred triggers took the safekeepers' reserve

**Found by** independent testing of the log, and of the known issues.

**How it showed.** The store was away and writers were refused. One of these went on logging until the disks were full, and then nobody could log in on the transaction endpoint.

**Cause.** The refusal listed who is stopped: a process with a client's portal. C290 had added one more kind to that list. Autovacuum's `ANALYZE` has a transaction id and no portal, and the others have no portal either.

**Fix.** `room.c` lists who may log, and [stops everyone else](../860-who-may-log-without-room.md).

**Tests.** In `log/`: `autoanalyze_takes_the_reserve`, `parallel_vacuum_takes_the_reserve`, `bulk_writer_outside_a_statement_takes_the_reserve`, and `only_reads_log_without_room` for the writers that reading found.

**Cost.** Without room, `nextval` and `pg_notify` are refused at once, where they used to work for a while. With room, a statement pays a few comparisons.
