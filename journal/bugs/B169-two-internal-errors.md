# B169: `COMMIT` and `pg_switch_wal()` could fail with XX000

**Found by** independent testing of DDL and of the commit path.

| How it showed | Cause | Fix |
|---|---|---|
| A `COMMIT` beside another's `DROP TABLE` failed: "pg_attribute catalog is missing 1 attribute(s)" | The shim opens each relation whose first page the transaction wrote. A savepoint's rollback had given the lock up | It opens one only under a lock. If it holds none and cannot have one at once, the relation is not the transaction's own |
| `pg_switch_wal()` failed if its record just filled the segment | PostgreSQL notes an end beyond the next segment's header, and the shim's forced commit flushed to it | The shim takes that position back to the log's true end |

**Cost.** None that is known.

**Tests.** `tests/bugs/ddl/commit_fails_beside_anothers_drop.sh` and `tests/bugs/log/switch_at_a_segments_end_fails.sh`. Both fail on 2422e60, and pass now.
