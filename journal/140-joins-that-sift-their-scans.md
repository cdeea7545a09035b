# 140: joins of our own, whose keys sift the scans

**Problem.** On TPC-H and TPC-DS the analytic endpoint took about as much CPU as DuckDB on plain Parquet, and up to 20 times as much on single queries. The goal is half of its time.
Rewriting queries by hand had shown six causes, and DataFusion's hash join was a fifth of TPC-H's profile.

## What was built

The gains are CPU ms at scale 1, of the query in which each change matters most. They compare a release build before with a development build after, on a busy machine.
The changes were made together, so no figure is of one change alone.

| Change | Where | Query: before, after |
|---|---|---|
| A join's keys sift the scans below it: a bitmap of integers, else a Bloom filter, and their range for whole row groups | `physical/sieve.rs`, `lower/sieves.rs` | H 5: 472, 68. DS 21: 228, 41. DS 95: 608, 51 |
| Semi, anti, mark and left joins are ordered with the inner ones. Strict conditions narrow outer joins | `plan/joins.rs`, `filters.rs` | DS 80: 3,729, 91. DS 58: 715, 85. H 18: 2,656, 1,111 |
| A correlated aggregate is grouped by its keys, and a sieve stands in for the domain | `Subquery::as_groups` | DS 6: 1,977, 82. H 17: 477, 118 |
| A `WITH` query with groups is computed once, for the `OR` of its readers' filters | `plan/sharing.rs` | DS 4: 6,794, 2,004 |
| A grouping set is made from a finer one | `bind/rollup.rs` | DS 18: 1,257, 134. DS 22: 1,520, 552 |
| Long numerics are tried in 64 bits, and summed in place | `functions/decimal.rs` | H 1: 1,092, 628 |
| The first phase of grouping is ours, in small tables; decimal sums travel as decimals | `physical/grouping.rs` | H 18: 1,111, then 575 in a release build on a quiet machine. Not measured alone |

**Why our own join.** DataFusion's could have been kept, with an operator that notes its keys. But it repartitions both sides above a threshold, chooses sides from statistics that we hide,
and starts both inputs at once, so a scan would have to wait for its filter. Ours starts the streamed side when the table is whole, so nobody waits. It also serves joins without keys, which removed
`JoinSelection` and the pacing of nested loops. That alternative was not built.

## Measured

`suites.py` (`make bench-suites`) on a quiet machine of 32 cores, ten for each suite, with both suites and Kestrel's mix side by side. Each figure is our time over DuckDB 1.5.5's, as a geometric mean,
with its range in three runs. One run of TPC-DS after the change passed its time limit, for the reason below. Each query ran twice: first, and repeated.

| | Before (3a21b41): wall | CPU | After: wall | CPU |
|---|---|---|---|---|
| TPC-H 1, Parquet, repeated | 1.04 to 1.17 | 0.70 to 0.74 | 0.67 to 0.80 | 0.30 to 0.32 |
| TPC-H 1, Parquet, first | 1.29 to 1.35 | 0.84 to 0.90 | 0.85 to 0.92 | 0.43 to 0.46 |
| TPC-H 1, its own tables | 1.82 to 2.09 | 1.37 to 1.44 | 1.14 to 1.36 | 0.57 to 0.61 |
| TPC-DS 3, Parquet, repeated | 1.47 to 1.60 | 0.91 to 1.10 | 0.74 to 0.80 | 0.38 to 0.44 |
| TPC-DS 3, Parquet, first | 1.52 to 1.86 | 1.02 to 1.29 | 0.86 to 0.93 | 0.48 to 0.56 |
| TPC-DS 3, its own tables | 2.23 to 2.51 | 1.56 to 1.92 | 1.15 to 1.19 | 0.68 to 0.75 |

**The goal is met in CPU and missed in wall time.** No query of TPC-H is over twice, and four of TPC-DS were. TPC-H at scale 10 was not loaded within the 400 s that it was given, so it is unmeasured.

Kestrel's mix, which journal 94 left unmeasured, takes **0.72 to 0.89 cores** for 30 queries a second, with totals kept, 20 million bookings and 20,000 more a second (`queries.py ... live`; 0.76 to 0.87 before these changes).
All six answers equalled the row store's in each run.

## What went wrong

- **Scale 1 hid a cliff.** At scale 3, DS 64 and 72 took 30 to 50 times DuckDB's time, so the suite's total in the runs above was worse than before: 35 to 42 s against DuckDB's 12 to 14.
  The first guess was a bad order of joins, but 72's plan was good. Arrow puts the lists of texts' buffers end to end, and they multiplied with each join that held another's rows (`join/gather.rs`).
  Mended, in a development build with cold caches, 72 went from 6.3 to 0.9 s of CPU, and 64 from failing at 8.8 GiB to 4.2 s. The suite has not been timed again since.
- DS 49 at scale 3 differs from DuckDB, whose floats rank two equal ratios apart. Ours is the row store's answer, so the benchmark now asks that where the two differ.
- Holding the side that is smaller is wrong for groups: TPC-H 20 made 543,000 of them to use 366. Their cost now counts their input too: 566 ms, then 47.
- A guarded subquery failed for a row that never reached it, once its failing side became the held one. A held side's error now counts only if a streamed row comes.
- W71, a wrong answer, has its own entry.

## Checked

`analytic/plans` draws joins, subqueries, shared queries, grouping sets and long sums over 540,000 rows. CI draws 80, and 620 more agreed before the grouping was changed. `pipelines` draws the same rules on small tables, which have no sieves.

## Next

1. Wall time: ten cores give only two or three times one. A join's table is built by one thread, held sides are built one after another, a scan is dealt out in row groups of 128,000,
   and a query gets a thread for each 256,000 rows. Planning takes 5 to 25 ms.
2. Estimates know nothing of texts, and nothing corrects a held side that turns out larger than the streamed one.
3. Equal subqueries that are written out twice are computed twice (DS 9, 44, 65). Groups of many texts could be made before the join that brings them (DS 4, 11).
4. Sieves do not reach into shared plans, and `EXPLAIN` does not show those.
