# W57: `SERIALIZABLE` on the analytic endpoint was only a snapshot

**Found** by independent testing of clients, with PostgreSQL's own example of a report on a closed batch.

**How it showed.** All three transactions are serializable. The report, on the analytic endpoint, sees batch 1 closed with a total of 10. A receipt then commits into batch 1. On the
transaction endpoint the writer would get 40001, or a deferrable report would wait. `tests/bugs/sql/serializable_report_sees_no_serial_order.sh` shows both.

**Cause.** The primary's predicate locks know nothing of a query node's reads, and the log does not say which positions are safe snapshots.

| Option | Verdict |
|---|---|
| Refuse the level with 0A000, as a stock standby does | The level is required to keep its first position, and tools that ask for it only to get one snapshot would stop |
| Ask the primary for a safe snapshot | Analysts must not load it, and a snapshot is not a position |
| Abort every writer that commits with a conflict out, so that all positions are safe | No record at all, but applications would get failures that PostgreSQL does not give |
| Log when serializable writers begin and cease to be running | No hook runs before a snapshot is taken. And writers that always overlap would starve every report |
| **Do in the shim what `DEFERRABLE` does, for a range of positions, and log the outcome** | Chosen. It acts only where a serializable writer ends, from PostgreSQL's own lists |

The shim's README has the argument. A pageserver's ledger keeps one bit, which reaches query nodes with each step. Where that says *contested*, the node asks a
pageserver for the first safe position from there on. `latest` and `available` move to it, and fail with 40001 after `tidemark.max_wait`. A position or time that was set
is read if it is safe, and otherwise gets 40001 with the next that is.

**Wrong guesses.**

- "A position is safe once the writers that span it have ended without a conflict." Commits can become visible in another order than their records have. A reader on
  the primary could see A without B, and ours B without A. So a candidate is taken only while no serializable commit is under way.
- A writer can import the snapshot of one that then ends, and so be older than PostgreSQL's count says. The shim keeps the exporter's `xmin`.
- `ShmemInitStruct` finds PostgreSQL's list only by its exact size, which is 88 bytes in 15 and depends on the settings in 18. Looking in the index instead crashed: the exported header is a copy without it.
- `tidemark verify` names positions, and inherited a stored default of this level. Found by independent testing. It now sets its own.

**Cost.** Nothing where nobody writes at that level. A lone serializable writer logs two small records for each commit, and takes `SerializableXactHashLock` three times more.
Among writers that overlap, only the candidates are judged, so a position that a client picks there may be refused though it is safe. A log from before this has no marks, and all of it counts as safe.
Layers with a journal have format 5, the feed has version 8 and the pages' protocol version 3.

**Tests.** `crates/tidemark/tests/analytic/serializable.rs`: on 15 and 18, with set positions, an imported snapshot, a prepared writer through a failover, and writers that always overlap.

**Checked independently** for 100 s each on 15 and 18, with shards, prepared transactions, kills, pauses and handovers: no anomaly in 6,800 reads, where `REPEATABLE READ` showed some.
That check found B107: `verify` inherited a stored `serializable`, and failed beside writers. It now sets its own level.
