# Independent testing of cc878c8f, afee0832, 62cbeedb and 1a7f94f2, at fb4eaf62

## 1. W: `COMMIT PREPARED` fails with 53100, and has committed (new in 62cbeedb)

**Seen.** The safekeepers are down to their reserve. `COMMIT PREPARED` gets 53100, "cannot write, because the safekeepers' disks are full", and the transaction's rows are there.
It takes a commit record of over 2 kB: two `CREATE TABLE`s with a serial key, or 600 savepoints. Every time, on 15 and 18. One row alone passes. 6473b158 passes all three.

**Promise.** P351 and primary/LIMITS.md: `COMMIT PREPARED` goes on, and what gets 53100 has not committed.

**Cause.** The record is written by the statement, and then the statement's own transaction commits. `check_commit` (room.c:254) sees that WAL was logged, and `has_only_read` (room.c:79) lets it pass only if it looks like a pruning: at most 2,048 bytes a record.
Nothing in room.c lists the two statements that end a prepared transaction. The small ones pass by chance. `ROLLBACK PREPARED` of 600 savepoints gets 53100 too, and has rolled back.

**Fix to try.** Have `cannot_be_undone` name `TRANS_STMT_COMMIT_PREPARED` and `TRANS_STMT_ROLLBACK_PREPARED`.

**Script.** `refused_commit_prepared_has_committed.sh`

## 2. W: an index-only scan on a replica still gives deleted rows, if it begins late (W716 is not wholly mended)

**Seen.** A cursor is declared on a replica, and nothing is fetched yet. A `DROP INDEX CONCURRENTLY` is cancelled in its second wait, and the table is vacuumed. `FETCH ALL` gives 48 rows of a table with 16.
Every time, on 15 and 18. With one `FETCH` before the drop, as in the fix's own test, it gives 16.

**Promise.** P260, P315.

**Cause.** `vacuums_before_first_scan` (indexonly.c:50, called at :81) reads the count at the first `amgettuple`. That is right for an index that vacuums look at. An index that has been given up keeps its dead entries, so every vacuum since the *plan* counts.
`rebuilds_check_query` ran at `DECLARE`, and so does not see the drop. By reading, the same goes for any scan that starts late in its query, such as a later arm of a `UNION ALL`, and for GiST and SP-GiST.

**Fix to try.** On a replica, take the count no later than the executor's start, before `rebuilds_check_query`. A parallel worker needs its leader's, or must believe no entry of a table that has a slot.

**Script.** `late_index_only_scan_shows_dead_rows.sh`

## 3. B: `pg_logical_slot_get_changes` fails with 53100, and has consumed the changes (new in 62cbeedb)

**Seen.** After 4,000 small transactions with DDL, the safekeepers fill. A peek shows 10 changes, `pg_logical_slot_get_changes` gets 53100, and the next peek shows none. Once each on 15 and 18, in two runs.
A peek got 53100 once in each run as well. 6473b158 gives the 10 changes. docs/stream.md warns of this loss for a broken connection only.

**Promise.** P351: reads go on, and a statement that gets 53100 has done nothing.

**Cause.** As in 1, by reading. `slots_log` (slots.c) logs the slot with its snapshot, which has four bytes for each recent transaction that changed the catalogs. `check_commit` (room.c:254) then finds a record of over 2 kB.
journal 860 lets "the shim's own records" through, but they are counted as the transaction's.

**Fix to try.** Leave the shim's own records out of the count. Better, and it mends 1 too: a refusal at the commit of a transaction without an id undoes nothing, so refuse there only where more transactions follow, as in a `VACUUM` or a procedure.

**Script.** `refused_read_of_a_slot_has_consumed_it.sh`

## 4. B: one role's stale password delays other roles' logins by up to 17 s (new in afee0832)

**Seen.** A role's password was changed. 200 or 300 of its clients keep trying the old one, and one a second logs in with the new one. Another role's logins to `replica_url` and `olap_url` then stall again and again.
The longest waits were 9.5 to 17.5 s, in six of six trials. On 6473b158 they were 1.2 s at most, and without the clients that have the new password 2.6 s.

**Promise.** P389 and docs/security.md: wrong passwords delay "that role's logins from that address". gateway/LIMITS.md: those who keep their turns delay others by 3 s, "twice at most".

**Cause.** A login that waits out its role's debt keeps its turn. Each such login that is admitted counts as progress (lobby/places.rs:107), so the turns do not multiply, and as slow, so they are halved (:112).
The queue then stands until the hundreds that sleep have drained. They use no processor, so there was room all along.

**Fix to try.** Give the turn up during that wait, and count such an admission as neither progress nor slow. The gateway cannot see the wait, so it might stop counting any turn that is older than the patience and waits for the node.

**Script.** `stale_password_delays_other_roles.sh`

## 5. B: a cursor that is in the replay's way gets 57P03 for 40001 (older than these fixes)

**Seen.** A `FETCH` at `latest` waits for the replay, which makes a database and then waits for that cursor's pin. It fails at once with 57P03, "behind the latest commits", with `tidemark.max_wait` at 120 s.
Every time, on 15 and 18, and on 6473b158. Under load beside `CREATE DATABASE` and `DROP DATABASE` it was 28 of 411 conflicts, and without them 1 of 196.

**Promise.** P318, P320.

**Cause.** By reading: `next_sleep_ns` (freshness.c:74) takes the barrier, and `InterruptPending` stays set. `conflicts_blame_me` (:75) is then true as soon as the replay waits for the pin, before any delay or cancel. `await_latest` calls that `BEHIND`.

**Fix to try.** Give 40001 if the wait ended by blame. Better, blame a pin's holder only once the delay has passed.

**Script.** `conflict_is_called_behind.sh`

## What held

- Index-only cursors over B-tree, GiST and SP-GiST, with ordered scans and merge joins, beside updates, rollbacks and a vacuum every 0.1 s: 1,173 whole results on the primary and a replica, on 15 and 18, none wrong. On 6473b158 the same checker found 33 wrong in 397.
- Beside that, 390 rounds of dropping and making a database with `wal_level = logical`, half of them on 18: no hang and no restart of the replica. On 6473b158 it hung after 2.
- Making and dropping databases beside an unread parallel query, `COPY` and notices, a sleep, a lock's waiter, `dblink` and a cancelled idle transaction: 0.4 s for four statements, on 15 and 18.
- 500 sessions that hold a lock, that hold a snapshot, that are idle, or that are in a dropped database: no restart, on 15 and 18.
- Without room, about 40 kinds of request on 15 and 18, with held cursors, procedures, `pg_dump`, slots, a failover and a replica's restart. Apart from 1 and 3, only one differed from 6473b158: a view that names `nextval` and never calls it is now refused.
- 2,000 clients were all in within 20 s across a replica's restart. After a stall of the query node for 8 s, most of 2,000 got in, and then met its limit on waiting queries.

## Leads

- The barrier's bound of 2 s with some thousand busy backends on few cores: an ordinary `CREATE DATABASE` might restart the replica.
- `bound_wait` excuses a wait for an inner lock only while somebody is in `DataFileRead`.
- Find 2 with a cancelled `REINDEX CONCURRENTLY`, with parallel workers, and with GiST.
- Clients on a slow network, beside a few silent ones, at the ports with turns. The shim's lobby beside wrong passwords. The HTTP ports' lobbies.
- What 6473b158 let through and `check_commit` now refuses after the fact: `pg_replication_slot_advance` with a large snapshot.
