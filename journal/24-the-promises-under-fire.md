# The promises under fire

Each part's tests were written by its author, one fault at a time, on an idle cluster. `crates/test/chaos` was
written from the promises alone. It records what clients see while faults overlap under load.

## Lists, and not a bank or a register

A bank's total shows that something is wrong but not what, and misses a lost transfer. Checking registers
for linearizability is a search, which does not finish on millions of operations. With append-only lists
the final state is the order, so every check is a pass or a sort. The cost is one narrow workload: two tables and five kinds of
statement. DDL and the other types under faults are left to `eviction` and `exactness`.

## Does it catch anything?

Each rule was removed in turn from the real system.

| Removed | Found as |
|---|---|
| The gate's wait for a majority | 215 lost commits, vanished and stale reads, a cycle |
| The pageservers' veto on an election | 1,704 lost commits in `HiddenRollback` |
| `latest`'s round of the safekeepers | 214 stale answers |
| Reading at the position asked for | 52 wrong positions |
| The gate's check of the lease | **Nothing**, at first. Then 4,435 stale reads |
| Writing the log behind a sequence's value | **Nothing** in four isolations. `failover_state` catches it |

The lease was a wrong guess: that more load finds more. A busy primary that is cut off has an unsaved
commit at once, which holds every reply whatever the lease says. `QuietDeposal` stops the writers first.

## What it found

56 clusters, 140 minutes, 2,719 faults, 14 million acknowledged transactions, 0.5 million analytic queries.
The first 15 clusters had no analytic endpoint. The machine's load was about 100 on 32 cores, so of the
4,000 transactions a second that were asked for, 1,700 committed on average, outages included.
No commit was lost and no answer was wrong. Five seeds failed, and are kept in `tests/chaos.rs`.

| Seed | How it showed | Cause | Why it was missed |
|---|---|---|---|
| 311 | `pg_amcheck` had not finished after 120 s. It now takes 2 | The layers in use slightly exceeded the pageserver's disk, and the store took 2 to 5 s. Each fetch evicted a layer that the next page needed | The small disk was tested with an instant store |
| 505, 701 | A client got XX000, which nothing retries | A flipped bit in a pinned page ended the incarnation by `PANIC` | Only evictable pages had been damaged |
| 312 | An analyst got XX000 while the store was down | The scan's errors had no code. It is 58030 now | Only warm reads had met a failing store |
| 112 | A pageserver never came back | The harness's own: it started the node while the dying one still held its port | |

The cure for 311 only moves the cliff: fetched layers in use may overdraw the disk by 1 GiB. Removing it
takes reads of parts of a layer.

Reading the gate found one more. `BEGIN; INSERT … RETURNING id; ROLLBACK` in one message showed an identity
value whose record was never written, and the next primary gave it out again.

## What faults cost

The longest silence in seconds, p50 / maximum, for faults that came alone, among 1,159 with analysts running.
Samples are small, and a silence includes the time that the fault itself lasted.

| Fault | Episodes | Commits | `latest` |
|---|--:|--:|--:|
| Leader killed | 6 | 1.65 / 2.59 | 1.03 / 1.24 |
| Leader cut off while quiet, 0.6 s of hush included | 8 | 2.54 / 2.81 | 0.07 / 0.12 |
| Two to four leaders killed in a row | 9 | 5.04 / 6.39 | 1.05 / 1.13 |
| Safekeeper's disk emptied | 8 | 0.04 / 0.07 | 0.09 / 0.13 |
| Safekeeper's disk rolled back | 8 | 0.04 / 0.37 | 0.10 / 0.21 |
| Majority crashed | 6 | 1.80 / 3.11 | 1.73 / 3.14 |
| Hidden rollback, with its 4 s wait | 4 | 6.11 / 6.83 | 4.40 / 4.52 |
| Pageserver killed | 8 | 0.03 / 0.05 | 0.09 / 0.49 |
| Store stalled | 6 | 0.03 / 0.65 | 0.08 / 0.17 |
| Store failing | 8 | 0.03 / 0.96 | 0.08 / 0.11 |
| Everything killed | 8 | 3.14 / 14.32 | 2.25 / 14.61 |
| Several at once, after healing only | 330 | 0.02 / 2.09 | 0.06 / 9.81 |

The longest silences last as long as a partial partition does, because nothing routes around one: `latest` was
refused for all 37 s in which a query node could not get a majority's answer. That is in the limits.

## A failure that was PostgreSQL's own

`exactness/cuts::random_schema_changes_with_a_failing_store` failed once: for two minutes the table `t0` could not be
created again, because its row type had outlived it. We suspected our page cache. But the same grammar against a stock
15.20, with nothing of ours, also broke the catalog, in one of ten runs of 30 s. This loses a column within a few tries:

```sql
BEGIN; ALTER TABLE t RENAME a TO z;    -- one session
VACUUM FULL pg_attribute;              -- another, and while it runs:
ROLLBACK;                              -- the first
```

Locks on catalogs are released before the commit, so the rewrite meets an update in progress. As we read
`rewriteheap.c`, it puts the old version aside until it has seen the new one. If that is dead by then, it discards both,
though the old one lives again.

We took that for the whole cause, and kept aborts away from the rewrite. The test then failed again, with a table gone. Stock
PostgreSQL has a second form of the bug, which needs no race. This lost the table each time that we tried it:

```sql
BEGIN; ALTER TABLE t ADD b int; SAVEPOINT s; ALTER TABLE t ADD c int; ROLLBACK TO s;    -- one session
VACUUM FULL pg_class;                                                                   -- another, to its end
COMMIT;                                                                                 -- the first
```

With only that first cure, six copies of the grammar against the stock server lost `heir` and `summary` within four minutes.

So the test was wrong to assume that PostgreSQL survives its workload. The rewrite of a catalog now runs while the other
sessions stand between two statements. Unless they have rolled back to a savepoint, their transactions stay open across it, so our reader still meets rewritten catalogs
with uncommitted rows, which then commit or abort. No rule was removed, and no limit changed. In 104 runs of 30 s
the stock server then lost nothing. The cost is one case that it would survive: a savepoint that is open across the rewrite.
