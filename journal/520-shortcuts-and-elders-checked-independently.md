# 520: The engine's newest shortcuts and the elders, checked independently

**Question.** Can the changes of [450](450-what-the-first-minute-touches.md), [B450](bugs/B450-stalled-writers-pushed-out-the-oldest.md), [460](460-explain-names-what-it-reads.md) and
[461](461-cliffs-among-new-queries.md) be made to answer wrongly? The checks ran on release builds, on PostgreSQL 15 and 18, on a machine with a load of 80 to 490. **No loss and no wrong answer was found.**

## Held

Answers were compared with the transaction endpoint's, by text and type, with `tidemark.fallback` off.

| What was tried | Count | Result |
|---|---|---|
| Generated queries: `DISTINCT` aggregates, distinct rows, first elements, `%`, casts of floats and `extract`. 45 columns of hard values, five zones, `FILTER`, `ORDER BY`, cubes, outer joins, subqueries and no rows | 9,139, of which 1,759 with `tidemark.scatter = always` on two nodes | 8,091 equal, 529 failed on both endpoints, and 519 were refused with 0A000 |
| Queries written from the code: constant keys with no rows, unread aggregates that fail, mixed scales, ties of a float's digits | 76 on each version | Three differ in what [the manual leaves open](../docs/sql.md#what-postgresql-itself-leaves-open), and one is refused. All four did so before too |
| Kept totals, while values came and went and the zone changed. They now serve the first step of a `DISTINCT` | 728, of which 168 on two nodes | Equal |
| 4.5 million rows, with up to 2.25 million groups, in 2 GB | 17 | 15 equal. The first two got 57P03 while the table was still being taken in |
| `EXPLAIN` by a role under row security, barrier views, a definer's function and a grant on one column | 10 shapes on 9 sources, in 3 forms, on 15 | No hidden name, value or count. JSON was valid, with quotes, line breaks and emoji in names too |
| 6 or 12 transactions of up to 350 savepoints, a third rolled back, ended by commit, rollback or in two phases. An index scan was held against a sequential scan of its snapshot, and against a sum | 744 transactions and 9,875 reads, with two killed leaders and a handover | Equal |
| Beside those, 200 MB of rows that carry their checksum and version, with a `--primary-cache` of 64 MB | 481,000 reads and updates | No stale row, and `verify` agreed |

## The cause of B460

A query with 127 nested `ORDER BY ... LIMIT` never finishes, and one with 126 does. **One `SELECT` with 64 different windows never finishes either**, where 63 do. `statement_timeout` ends both, and a cancel was seen to end the first.

Tokio gives a task 128 units of budget for each poll. `SpillingExec` wraps each sort and window in DataFusion's `make_cooperative`, which takes a unit *before* it polls its input, and gives it back if that is pending.
So a chain that deep uses the budget up before it reaches the scan, and starts again for ever. A window costs two units, with its sort. That is from reading, and predicted the 64.

Calling `consume_budget` after each batch, as the join does, has mended it since. `many_windows_never_finish.sh` failed before that.

## The changed fault test

`cores::a_load_divides_the_cores_and_its_end_frees_them` is at least as strict as before, by reading. Every old condition, fault, load and limit is kept, and two more threads must move and be freed.
Its new first wait also rules out empty sets of cores, which passed as disjoint. It would wait in vain on a machine whose reserved huge pages hold the shared buffers, since the shim then starts no thread.

## Small things, and what was not tried

- `EXPLAIN` rewrites a text constant or a name that itself has the form `#1@0`. No answer depends on that.
- `string_agg(DISTINCT ...)` of a `name` is at times refused with 0A000 and an internal message, as it was before.
- The cache's loan of [462](462-made-files-borrow-the-caches-room.md) was only read. No query node was killed during a query, and nothing counted how many of the reads took the elders' way.
