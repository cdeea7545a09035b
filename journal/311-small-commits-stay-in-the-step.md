# Small commits stay in the step

## The problem

A step left a table behind if it had over 4,096 blocks, or was not done in 200 ms. That is meant for a table that would hold up the others.
But on full cores an ordinary difference takes 113 to 275 ms ([journal 288](288-where-the-time-goes.md)), and a stall piles up blocks. So the busiest tables were left just when cores were short.
The step's work on them was thrown away, each query waited for a leap and a difference of its own, and some failed with "it is still taking in a large change".

| Where a backlog was taken for a large change | Now |
|---|---|
| The step's bound on blocks | Four for each transaction that began in it, if that is more, up to four times the bound |
| The step's 200 ms | Tables within those blocks have 2 s |
| A bridge to a new cut, which has the same patience | The same |
| Over 8,192 blocks went to the workers of low priority, behind cuts | Not if they are ordinary |
| A leap behind a cut's pieces | [Journal 310](310-ingest-and-steps-wait-for-no-chore.md) |

A table still goes after 200 ms if it is itself the cause: a piece waits for the store or for another shard, needs a large worker, or is filled by fewer than 64 blocks.
Such *detours* are kept by table in the pageserver, not by step, since one query node's step may be waiting for a piece that another's began.

## Options

| | |
|---|---|
| Raise both bounds | A bulk load or a cold table would then hold up all others for as long |
| Shorter steps through a backlog | `latest` needs the backlog's end, and hot pages would be compared once in each |
| Count the step's CPU time | It misses waits for the store, which is the case that the bound is for |
| **Let transactions explain blocks** | Taken. The count is a subtraction of two ledgers' next ids |

## Costs

A table with more small commits than steps can compare delays the others by up to 2 s, not 200 ms. Subtransactions count as transactions, so a bulk change with a savepoint for each row passes for ordinary, up to the same bounds.

`tidemark_pageserver_large_changes_total` and `late_tables_total` count the tables that are left. A test pauses the query node for 200 commits on a page each, under a bound of 64 blocks:
none is left, while two commits of 200 pages are. The gain at 40,000 writes a second was not measured.

## What is left

The job ran for 90 s at 4,000 writes a second, in a debug build on a machine with a load of 200, with the store at 2 to 5 s. No answer was wrong or refused, and no table was left for its size.
**Tables were still left for their slowness five times**, loading included. *Guess:* those were tables with few blocks in a step in which no transaction began, since a transaction counts only where it begins.

On that machine, the control of `load_of_many_partitions_fails_other_tables_latest.sh` still had its small table refused beside a load of values that are slow to decode. Debug builds, side by side:

| In 12 s | Answered | Refused |
|---|--:|--:|
| Without this and journal 310 | 1 · 5 · 23 | 3 · 2 · 2 |
| With them | 45 · 53 · 49 | 1 · 1 · 1 |

*Guess:* the small table's pieces queue for the four quick workers behind the large table's attempts there. A table whose pieces have turned out large should skip those workers.
