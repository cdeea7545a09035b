# 197: one query on several nodes

**Problem.** A query ran on one node, so that node's cores bounded a scan, and every node cached the same columns. The goal: from one query node to four, a large scan is 3.2 times as fast.

## What travels

| Option | Why not, or why |
|---|---|
| Physical plans, by datafusion-distributed | Read, not built. Our kernels are function pointers with no registry, and a scan holds one node's cut and tail. It brings its own transport, runs outside our lanes and memory limit, and retries only dialling |
| Our own relational plan, serialised | The same registry of about a thousand closures |
| The statement and a share. Each node optimises for itself, and the cut is defined before the optimiser | This was the lead. Filters and unused columns pass the cut during optimisation, by estimates that differ between nodes. And each new kind of session state would have to be remembered, or give a wrong answer |
| **The statement, a share, the estimates, and a fingerprint of the optimised fragment** | Chosen |

The optimiser is a function of the statement, the catalog, and each table's row count and ranges. So another node that is given those arrives at the same plan, and the fingerprint proves it.
That makes the scatter **fail closed**. A setting, a role or a function that does not travel changes a constant or a filter, and so the fingerprint. A kernel that looks at the session while it runs
was already noted, for kept totals. Either way the share goes back, and only time is lost.

The cut comes after the joins are ordered and before totals are pushed down, because which totals are kept is each node's own affair. Which side of a join is held may differ too.
Counts, exact sums and extremes travel as their results, so each node keeps totals of its own files. Every other fold travels as its state.

## Failure

The first sketch had heartbeats from the helper, a deadline, codes for its errors, and a second helper to retry on. One rule replaced all four: **the asking node computes any share that has failed or is late**,
and takes whichever copy is ready first. Late is twice its own time, and at least half a second more. It holds the position anyway, so that cannot hang, and an error that it meets is the answer.
The cost: a query that fails on one row fails only after that share was computed twice, and a frozen node's share falls to one node, not to all, until the next roll call.

Shares have turns of their own. With one queue, all turns of two nodes could be held by queries that wait for each other's shares.

The transport is `wire`, on the analytic port. The status port already had streams, but its token is given to Prometheus, whose operator could then have read any table.

## Dealing the stripes

A random hash gives the busiest of four nodes about 13 stripes of 40, which alone caps the gain at 3.1. Taking turns is even, but moves nearly every stripe when a node is added.
`share.rs` has both virtues: the nth node takes every nth stripe of each earlier one. In any run of 40, the busiest of four has at most 11. With more nodes it is less even than was guessed: up to 14 of 80 with eight.

## One address, and changing the nodes

A URL with several hosts balances only in libpq 16 and later. Passing TLS through would hide cancel requests, which newer drivers encrypt. So the gateway ends TLS on a port of its own, and sends each cancel to all nodes.

Nodes read the list of query nodes from their configuration file again. Letting a new node announce itself would be simpler for operators, but a waiting primary that had not heard of it would acknowledge a `REVOKE` that the node has not seen.

## Measured

`make bench-scatter` adds nodes to a running cluster, each on four cores of its own, and checks every answer. A first run of a development build, on TPC-H at scale 2 and at a load of 150 on 32 cores, gave these gains from one node to four:
query 1, 2.4; 6, 3.3; 12, 3.1; 14, 2.6; 19, 2.2; 3, 1.6; 5, 1.2. On such a machine that shows only that the work is divided.

A release build on a quiet machine of 32 cores, at scale 3. One run, with the median of three repeats:

| Query | 1 | 14 | 6 | 12 | 7 | 5 | 19 | 15 | 3 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| One node, ms | 256 | 38 | 25 | 33 | 37 | 30 | 24 | 38 | 39 |
| Four nodes, ms | 93 | 20 | 16 | 29 | 35 | 29 | 30 | 52 | 56 |

**The goal is missed: 2.76 for the one long scan. And three queries of under 40 ms got slower.** The threshold in `choice.rs` supposed that a value takes nanoseconds, but scans that filter or sift most rows away take a fraction of one.
It should count the rows that are expected to leave the scan. Query 1 is 29 ms over a quarter of its time; how much of that is uneven shares and how much is asking was not traced. A larger table could not be loaded in the time that there was.

## What went wrong

- **A short query was scattered for ever.** A node that had no stripe of a file never read that file's index, and so took a scan of one row group for a scan of four million rows. The test of real stripes found it.
  Of up to 16 files, each node now opens all.
- `tidemark.scatter = always` deals by pages and ignores the cost. It exists so that generated queries on 540,000 rows cross every boundary.

## Next

- Each node builds the other sides of a join whole, which is why TPC-H 3 and 5 gain little. Sending a subquery's result, or a sieve, along with the share would let many more plans be divided.
- A late share could be divided among all who have finished.
- The chaos checker's tables are too small to be scattered. Its analysts should set `tidemark.scatter = always`.
