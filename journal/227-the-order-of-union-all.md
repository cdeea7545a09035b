# 227: the order of UNION ALL

**Problem.** A lead said that `UNION ALL` gives its rows in another order than PostgreSQL's. It does, and the order changes from run to run. Each query ran eight times on a busy machine, with `t` holding 1 to 5.

| Query | PostgreSQL | Runs that agreed |
|---|---|--:|
| `ARRAY(SELECT 3 UNION ALL SELECT 1 UNION ALL SELECT 2)` | `{3,1,2}` | 3 |
| `ARRAY(SELECT sum(n) FROM t UNION ALL SELECT 0 UNION ALL SELECT n FROM t)` | `{15,0,1,2,3,4,5}` | 3 |
| That union by itself, or into a temporary table with a `serial` | The same order | 2, 2 |
| `ARRAY((SELECT n FROM t ORDER BY n DESC) UNION ALL SELECT 0)` | `{5,4,3,2,1,0}` | **0**: the branch came out ascending |
| `ARRAY(SELECT n UNION ALL SELECT 0 UNION ALL SELECT -n) FROM t` | `{1,0,-1}` and so on | 8 |

**Cause.** Each branch is a partition, and partitions are put together as their batches come (`physical/requirements.rs`). Where the branch's own sort is lost was not traced.

**Decision.** Nothing is changed. The rows are right, no such union has an `ORDER BY` of its own, and [the manual](../docs/sql.md#what-postgresql-itself-leaves-open) leaves that order open, as PostgreSQL does: its parallel plans mix branches too.

**Next.** But PostgreSQL's small plans keep the order, and people rely on that for a last line of totals. Over small inputs, a union should run its branches in turn as one partition, and keep their sorts.
Sums of floats already keep their order up to `ORDERED_ROWS_MAX`.
