# 94: Totals that are kept of each file

**The problem.** Kestrel's 30 queries a second took 2.6 cores at 20 million bookings, and the goal is one. Three scans of months are a tenth of the queries and
two thirds of the CPU. Each time they read files that had not changed, but for a few rows.

**The roofline.** `revenue_by_week` reads 40 bytes of each of 10.5 million rows. At 10 GB/s a core that is 42 ms, against 840. The three scans read about 0.9 GB
each second, so even a perfect scan takes 0.09 cores here, and grows with the table. What *changes* between two runs is 16,000 rows, or 0.1 ms at that rate. So the gain is in not scanning.
What is then left is a bit for each row (2.5 MB, 0.3 ms), a pass over each file's groups, and the tail.

## The design

| Option | Why not, or why |
|---|---|
| Cache a query's result | Every commit ends it |
| Keep a file's totals until one of its rows ends | A fifth of the cancellations fall on bookings of any age, so every file loses rows between any two runs |
| One running total for the query, as an incremental view | When a file is merged or imaged away, its rows must be taken back, and it may be deleted by then |
| Negative rows that cancel in the plan above | A group that no longer exists would reach expressions that can fail |
| **A file's totals, with a bitmap of the rows that went in** | Chosen. The difference of two bitmaps is the work, whatever caused it |

Only the last was built. The bitmap turned out to solve three problems at once: ended rows, reads of the past, and `now() - interval '90 days'`, whose constant differs in each run.
Comparisons of times are left out of the signature, and the rows that leave the window are taken back like deleted ones.

- **Beneath joins.** `cancellations_by_segment` and `busiest_lanes_now` group by another table's columns. Their totals are kept by the join's key. Grouping first had been tried by hand and did not help, since it still read every row.
- **From the second time.** A query that is asked once pays nothing. If a file shows about as many groups as rows, the rest of that run passes rows through, and the aggregate is left alone for ten minutes.
- **Renewal.** Corrections add up, so a file's totals are made anew once they have cost as many rows as it has groups. With few groups that is in every run.
- **The session.** A list of the functions that read it would be wrong at the next function. So a kernel sees only the zone and the collation, and any further look marks the totals as not to be kept.
  That catches `current_setting(column)`, `'now'` in a column's text, and the C library's sort keys.
- **Not kept:** `min`, `max`, floats, and sums of `numeric` with no precision, whose scale is the greatest of any row. None can take a row back.

## What it gains

`make bench-queries BOOKINGS="20000000 live"`: release builds on 32 cores of an AMD EPYC that ran nothing else, with 20,000 bookings and 4,000 cancellations asked for each second. CPU ms of the node for one query,
as the median of seven, with all else that it did meanwhile. Before is f9914cb (three runs), and after is 54d17ce.

| | Before | After, totals off: runs 1 and 3 | Run 2, on a starved host | Totals kept: run 1 |
|---|--:|--:|--:|--:|
| `demand_now` | 18 to 22 | 13, 18 | 24 | 16 |
| `price_board` | 13 to 21 | 12, 22 | 20 | 19 |
| `busiest_lanes_now` | 109 to 133 | 109, 154 | 211 | 40 |
| `revenue_by_week` | 802 to 868 | 528, 619 | 715 | 48 |
| `cancellations_by_segment` | 266 to 288 | 252, 337 | 397 | 220 |
| `audit` | 860 to 912 | 857, 1,197 | 1,386 | not reached |
| Cores for the mix | 2.57 to 2.82 | 2.07, 2.02 | 2.95 | not reached |

**The figure that the goal asks for was not measured.** Each run had been given 235 s, and loading took longer than was guessed, so all six were cut off before their last figure and their comparison with the row store.
The five figures of the last column, at their shares, make 0.90 cores without `audit`. In the other columns such a sum is 3 to 40% above the measured mix. So the mix is probably a little under one core, which is an estimate.

One run did reach its end: 2 million bookings, a development build, a busy machine, and 7 s for each mix. It took **1.33 cores with totals off and 0.80 with them**, and all six answers equalled the row store's.

**Wrong guess.** `cancellations_by_segment` was to take 40 ms. The likely cause, not profiled: it has 100,000 customers, so the totals of a small recent file are barely shorter than the file, and each partition sends all those groups through the join.

## Checked

`analytic/totals` draws queries from a grammar with joins of every kind, partitions, rollups, NaNs and moving windows, over 540,000 rows. It compares them with the row store through five rounds of changes, a cut and a compaction, and again at
past positions. CI draws 24. 200 more (`TIDEMARK_SQL_SEEDS=24..224`) agreed too.

## Next

1. Measure the mix to its end, with a limit of ten minutes for each run.
2. Keep one total of all the *old* files together, made from theirs, so that `audit` and `cancellations_by_segment` merge one set of groups and not one for each file. Or merge the partitions before the join.
3. The two pricing queries are now 0.38 cores, and have not been profiled under writes. `release_stack` gives a thread's stack back whenever it parks, which an earlier profile found to be half of a tiny query.
4. Corrections read through the cache of decoded columns. Once a table outgrows that, a few rows cost the decoding of their row group.
