# Clients and connectors, at 6473b158

With PostgreSQL 15.20 and 18.6. The machine's load was 50 to 200. Each script takes `PG=15` or `PG=18`. No fix has been tried.

## B: a vanished client keeps its locks for a minute, if its session is never pooled

`vanished_client_keeps_its_locks_if_never_pooled.sh`, 2 runs of 2, and a third that waited out the minute

**Seen.** A client of the gateway updates a row in a transaction, and its machine falls silent. The row stays locked for 60 s if the role has a `CONNECTION LIMIT` or an `idle_session_timeout`,
or if it is a replication connection, as a subscriber's is while it copies a table. With a reply under way it was 28 s. A plain session's row is free after 6 s, and so are those three at the primary's own port.
The primary's LIMITS.md advises connection limits. By reading, a database's limit, or a preloaded library such as pg_cron, does the same to every session.

**Promise.** "A client's or a gateway's machine vanishes: its locks are free within 10 s" (docs/promises.md). The gateway's exact bounds have no such exception.

**Cause.** The gateway learns a backend's version only from its report at login (crates/oltp/gateway/src/backend.rs:198). A session that cannot leave at its login sends none (crates/pg/shim/c/exchange.c:336), and nor does a walsender (admit.c:234).
So the version stays `REPORT_VERSION`, 10 (backend.rs:302). `until_vanished` takes that for an earlier release, and never asks `end_if_holding` (silence.rs:109).

**Fix.** Take the version from the leader or its control connection, which is what answers the question. Run the tests of vanished clients with each kind of session.

## W: offload stores another value of an enum

`offload_stores_another_enum_value.sh`, 4 runs of 4

**Seen.** While an offloaded `CREATE TABLE AS` runs, a migration does `RENAME VALUE 'closed' TO 'cancelled'` and `ADD VALUE 'closed'`. The table's row is then `cancelled`, and its copy `closed`, with no error or notice.
With offload off both are `cancelled`. The window is the whole query. A rename alone fails the statement with "invalid input value for enum", where PostgreSQL succeeds.

**Promise.** "Where the answer could differ, or the node fails, the primary runs the query" (docs/sql.md).

**Cause.** An enum's value comes back as its label at the node's position (crates/pg/shim/c/errand.c:166), and `enum_recv` looks that up in the catalogs of the moment when it arrives (:145). No lock holds labels still.
The guard for renamings (offload.c:74) compares only the query's text, so it sees labels that are constants there, and none in the rows.

**Fix.** Send the values' OIDs. Or read the labels of each enum in the result before the errand, map by those, and run on the primary if they have changed afterwards.

## C: on 18, any role crashes the primary by describing a `FETCH`

`described_fetch_crashes_the_primary.sh`, 3 runs of 3 on 18. 15.20 passes

**Seen.** A role with no grants prepares `FETCH ALL c` while the cursor is open, commits, and asks for the statement's description, as `PQdescribePrepared` does. The backend dies of SIGSEGV.
That ends the term and everybody's transactions. On a read replica it ends all sessions. **It is PostgreSQL's own bug**: stock 18.6 crashes too, and 15.20 answers 34000. The shim guards against others of this kind (`chains.c`, `portals.c`).

**Promise.** "What a role without grants does costs only it" (P49).

**Cause.** From memory of PostgreSQL's source: `FetchStatementTargetList` (tcop/pquery.c) only asserts that the portal exists. By the same reading an `EXECUTE` of that statement gets there too.

**Fix.** See whether 18.7 has 15.20's fix, and require it. Otherwise refuse the Describe in the shim when the statement's cursor is gone. Minor releases of 15 before the fix should need the same.

## C: with the stream on, a table's owner can log a record of a gigabyte

`old_row_makes_a_record_that_ends_the_term.sh`, once on each version, and once by hand on 15

**Seen.** `REPLICA IDENTITY FULL` puts the old row, with all its long values, into one record. An ordinary owner's update of a small column then costs everybody:

| The row | What happens |
|---|---|
| 640 MB | No commit for 5.4 s, and `latest` of another table is refused (once, by hand, with three safekeepers) |
| Within a few kB of 1 GB, on 15 | The term ends: "the log cannot be sent: … a record's length is impossible" |
| The same on 18, where the bound is 1,020 MB | `PANIC: oversized WAL record`, which is PostgreSQL's own |

Nothing is lost, and the update can be repeated at will.

**Promise.** "A malformed or enormous value costs the query that reads it, or at worst its table" (P45). "A huge WAL record: refused … Large values are logged in small pieces" (crates/oltp/primary/LIMITS.md).

**Cause.** The shim bounds messages, invalidations and subtransactions (crates/pg/shim/c/hooks.c:31), and not the old row. The scanner stops at 1 GB (crates/pg/pgformat/src/wal/scanner.rs:9).

**Fix.** Before an update or delete in a table with that identity, add up the sizes in the old row's pointers, and fail with 54000 beyond a bound. The heap's `tuple_update` and `tuple_delete` can be wrapped as `elders.c` wraps its fetch.

## B: a failover forgets that a slot has two phases, and its subscriber hangs

`two_phases_are_forgotten_in_a_failover.sh`, 4 runs of 4

**Seen.** The leader loses its majority just as a stock subscriber with `two_phase = on` asks for two phases. It answers, and streams an earlier `PREPARE`. After the failover the subscriber has two phases, and the slot has none.
The transaction comes again as a plain one, and waits for its own prepared twin for ever: 0 rows of 2, with no error and a `reserved` slot. If no `PREPARE` was streamed, the subscription only loses its two phases, silently (seen).
It happens once in a subscription's life, in a window of a round trip, which the script's relay holds open.

**Promise.** "A slot is exact or invalid", and "A primary that has been replaced acknowledges nothing" (docs/promises.md).

**Cause.** `START_REPLICATION` saves the slot, and enters the state `CATCHUP` before it answers. So `walsender_is_streaming` (crates/pg/shim/c/walsender.c:38) lets that answer pass the gate (gate.c:343).

**Fix.** Have `put_message` wait at the gate before `'W'`, as for any other reply.

## Also seen, with no script

- postgres_fdw with `use_remote_estimate` fails on the analytic endpoint with "could not interpret EXPLAIN output", as that has no costs. The manual does not say so.
- On the analytic endpoint, `DEALLOCATE ALL` and `DISCARD ALL` also drop the unnamed statement, a portal is gone once its command has run, and a failed transaction still describes portals. Each gives another error than PostgreSQL's, or none. No driver is known to meet these.
- A password that SASLprep maps to nothing (one soft hyphen) logs in at every SQL port, and gets 401 from the catalog.

## What held

| Tried | Count | Result |
|---|---|---|
| `rig/partitions.py`: a deployment on ten machines, with TLS and 5 s of retention. Four streams (confirming keepalives, from its own position, far behind, two phases), a polled slot and a stock subscriber, beside DDL and rewrites of catalogs. Partitions of 14 kinds, one-way and lossy too, loss of power, emptied disks, handovers and `deploy restart` | Twice on 15, once on 18: 63 faults, 484,677 rows | No row missing, invented or out of order. What came again was the same, at the same positions. `verify` passed |
| The same while the transaction ids passed 2^31, and 2^32 | Once on 15; once on each version | The same |
| `import --follow` from a cluster on 15 with pooled sessions into one on 18, with the load of `import/rig` | 14,185 commits, 9 migrations, 15 faults of the source | Every table equal on both endpoints |
| `rig/walsender.py`: random commands on a replication connection, against stock 15 | 413 sequences of 20 | The same, but for 16 in which a keepalive of an earlier stream preceded a new slot's answer (by memory, PostgreSQL's own) |
| Connection limits, cancels and `pg_terminate_backend` for replication connections; `handover` and `restart` beside an active and a paused consumer | 7 cases; once each; 4 | As stock. Writers paused 0.5 s at most |
| `rig/protocol.py`: random messages on pooled sessions and a replica, against the primary's port. `rig/pipelines.py`: pipelines with `COPY` and function calls, cut at random | 2,643 and 997; 9,435 | The same |
| `rig/crashes.py`, without the crash above: pooled on 15 and 18, a replica, the analytic endpoint | 11,880 sequences | No other crash |
| Prepared statements across 22 kinds of DDL, on three endpoints against the primary | 1,122 | PostgreSQL's answer or an error, but for two that PostgreSQL too gives after its next invalidation |
| Over TLS: DuckDB 1.5.5, pyiceberg 0.12 and Polars 2.2, in three warehouses, by token and by role; chDB on cuts | 31 | Right. Without TLS: pyiceberg logs in again after a 401, and DataFusion gives an error for a deletion vector |
| libpq's options over TLS (direct, 3.2, channel binding, TLS 1.2, `target_session_attrs`) at five ports; 12 odd names and passwords at six; the certificates under OpenSSL's strict rules | 95; 72 | Right, or a known limit |
| postgres_fdw from stock 15 and 18 to the analytic endpoint and a replica | 16 queries each | As from the primary |

`rig/partitions.py` needs `record/rig/machines.py`, psycopg2, and the testkit's `aged.c` built beside it as `aged15.so` or `aged18.so`. The others need `wire.py`.

## Leads

- A decoder's hold on the safekeepers goes by the slot's restart position (retention/log.rs). Beside a long transaction with over 1 GB of log since, a consumer that has once fallen back to the bucket may stay there, 10 to 40 s behind. By reading.
- Whatever else goes by `pooling_version` is off for sessions that are never pooled. Only the find above looked harmful.
- A walsender sends no keepalive while it waits for the bucket. No fetch was made to last 60 s.
- On 18, `idle_replication_slot_timeout` should invalidate a slot with no warning first. Not run.
- Not run: Spark over TLS or with `S3FileIO`, a real hour for a token's renewal, Sail (its session did not start), an upgrade from e56d42f9 beside a slot.
