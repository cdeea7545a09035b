# 198: groupings and deals of our own, and less work on one thread

**Problem.** The suites took a third of DuckDB's CPU but two thirds of its time (journal 140), so too much ran on one thread. And DataFusion's grouping and repartitioning had
[failed](bugs/B108-a-grouping-fails-where-it-should-spill.md) and [hung](bugs/B117-a-query-hangs-when-a-spill-fails.md) where they should spill.

Figures are CPU ms of single runs of release builds, at a load of 130 to 180 on 32 cores. The same query varied by up to half between two runs. **What only shortens the wall time is not measured by itself.**

| Change | Where | Before, after |
|---|---|---|
| Both phases of a grouping. Threads deal their states to 64 buckets, which spill as files and are merged one at a time | `physical/grouping/` | No change beyond the noise: TPC-H 18 at scale 1 took 590, then 540 to 640. It is there for memory |
| A sum's type has 14 more digits than its input's, not always 38. So a sum of sums stays a decimal, and its windows need no accumulator for each row | `functions/aggregate.rs` | TPC-DS 51 at scale 1: 2,460 to 2,800, then 520 to 610. DuckDB took 1,430 |
| A sort with a limit gives its bound to the scans, as a join gives its keys. A descending one has them read backwards | `physical/leading.rs` | On 5 million bookings, `top_rows`: 64, 19. `newest_rows`: 147, 47 |
| `LIKE` is taken to pass a twentieth, not a third, and a code of one letter a third, not a tenth. TPC-H 9 held all orders to match a fifth as many rows | `plan/estimate.rs` | TPC-H 9: 550 to 610, then 350 to 510. 21: 310 to 375, then 200 to 240. But 10: 200 to 230, then 310 to 350, cause not traced |
| All threads build a join's table: a task for each column, then an atomic swap for each row, with the sieves beside them | `physical/join/table.rs` | Not measured. The build was about 7% of TPC-H's profile, which on ten cores would be 40% of the time |
| A partition that has read its own row groups takes the others' | `scan/leaf.rs` | Not measured |
| An aggregate above a large window without partitions gets all threads | `physical/spread.rs` | Not measured. `share_of_total` spends nearly all its time there |

**All together**, with [199](199-decoded-columns-as-codes.md), in one run on ten cores of a quiet machine, after a restart that may have put the changed rows in files. TPC-H at scale 3 took **0.46** of DuckDB's time on Parquet when repeated,
0.63 at first, and 0.92 of that on its own tables. No repeated query was over 1.0 on Parquet. Journal 140's figures are of scale 1, so they are no baseline.
TPC-DS at scale 3 ran out of time while the row store checked an answer. Until then only 39 (2.2), 1 (1.4) and 23 (1.3) were over 1.1.
With `--query-memory 1GB` every query of both suites was answered, and all but TPC-DS 49, which journal 140 explains, as DuckDB does.

**Not chosen.** Keeping all dealt states until the end, as a radix partition does, needs memory for every row when groups are many but repeat. Merging each batch at once misses the cache for each row.
So a bucket merges when twice as many states wait as it has groups.

**Next.**
1. Time all of TPC-DS. TPC-H at scale 10 has still never run.
2. The three medians take about three times DuckDB's CPU. Their merge and window run on one thread.
3. Planning takes 5 to 9 ms with a flat profile, and a star join builds its held sides one after another.
4. An aggregate computes an expression again for each argument that has it (TPC-H 1, TPC-DS 62 and 99). TPC-DS 39 was not looked at.
5. Estimates of texts are still guesses. Nothing corrects a held side that turns out larger than the streamed one.
