# B153: `--follow` made the source's own transactions deadlock

**How it showed.** Found by independent testing of the import. The source's only client truncated one table, worked for 15 s, truncated another, and got 40P01.

**Cause.** The periodic `pg_dump` waited for the first table while it held the second. Each waiter looks for a deadlock once, after a second, so the later one is the victim.

**Fix.** The report proposed a short lock timeout. But `pg_dump` applies its timeout only to tables, and waits for a view without limit. The first copy, `CREATE PUBLICATION` and the cutover take many locks too.
So a second session looks every 50 ms, and ends any session of the import's that blocks someone while it waits itself. The periodic dump is ended as soon as it blocks anyone, and a dump that fails no longer interrupts the changes.

**Cost.** One more connection at the source, and twenty cheap queries a second during a copy, a dump or a cutover.

**Test.** `a_job_at_the_source_is_never_the_victim_of_a_deadlock`, with a table and with a materialized view, and the finder's script.

**Fewer dumps.** A `NOWAIT` at the source could meet the periodic dump's locks. The follower now first reads a digest of the catalogs, which locks no table, and dumps only if that has changed.
The test is `tests/bugs/import/follow_locks_a_quiet_sources_tables.sh`. The test of the deadlock now touches a catalog, to bring a dump.

**Left.** The look must come within the source's `deadlock_timeout`. A `NOWAIT` can still meet the first copy, the cutover, and a dump after a change of the catalogs.
A published table whose key is dropped cannot be updated. That is PostgreSQL's rule for every publication that sends updates. `REPLICA IDENTITY FULL` on all tables would avoid it, but would change the source and multiply its WAL.

`tests/bugs/import/follow_stops_updates_once_a_key_is_dropped.sh` shows that, and is expected to fail.
