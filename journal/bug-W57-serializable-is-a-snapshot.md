# W57: `SERIALIZABLE` on the analytic endpoint is only a snapshot (open)

**Found** by independent testing of clients, with PostgreSQL's own example of a report on a closed batch.

**How it showed.** All three transactions are serializable. The report, on the analytic endpoint, sees batch 1 closed with a total of 10. A receipt then commits into batch 1. On the
transaction endpoint the writer would get 40001, or a deferrable report would wait. `tests/bugs/sql/serializable_report_sees_no_serial_order.sh` shows both.

**Cause.** The primary's predicate locks know nothing of a query node's reads, and the log does not say which positions are safe snapshots.

| Option | Why not, so far |
|---|---|
| Refuse the level with 0A000, as a stock standby does | It is the one small fix. But the level is required to keep its first position, and tools that ask for it only to get one snapshot would stop |
| Ask the primary for a safe snapshot | Analysts must not load it, and a snapshot is not a position |
| Have the shim log each position at which no serializable writer is running, and read at the newest | It is right, and free where nobody writes at that level. It takes a record, and a wait that a busy primary can make long. Not built |

docs/sql.md and the known issues say what the level gives.
