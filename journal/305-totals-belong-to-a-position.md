# 305: Totals belong to a position

**The problem.** Totals were kept of each file (journal 94), so they grew with the table, and a statement passed over all of them. They stopped fitting near 20 GB (journal 233).
At 46 million bookings and 2 GiB, under the peak's changes, Kestrel's 30 queries a second took 4.6 cores and fell behind. Totals that did not fit made `audit` nearly twice as slow as none.

**The roofline.** At 69 billion bookings the job reads 86 billion rows a second. Memory alone gives 0.7 to 1.9 ns a row, or 140 cores, and a plain C loop over `audit`'s columns takes 3.7 to 6.6 ns.
No scan can serve it. What changes is 28,000 rows a second, which is a millisecond. What is left is a pass over the groups, and the row groups at the ends of a span.

## The options

CPU ms of the node at 5 · 20 · 45 million bookings, under 10,000 writes a second. *Small* is 400 MiB, with 24 MB of decoded columns. The last column is an estimate.

| | `revenue_by_week` | `cancellations_by_segment` | `audit` | Cores at 12 TB |
|---|--:|--:|--:|--:|
| Scan, 12 GiB | 148 · 456 · 1,009 | 61 · 150 · 295 | 129 · 254 · 474 | 2,950 |
| Scan, small | 261 · 834 · 1,792 | 104 · 299 · 491 | 245 · 788 · 1,358 | 5,100 |
| Totals by file, 12 GiB | 16 · 14 · 27 | 31 · 77 · 131 | 43 · 123 · 178 | 275, with 300 GB of totals |
| Totals by file, small | 127 · 352 · 634 | 160 · 285 · 468 | 348 · 1,392 · 2,602 | Towards a scan's |
| A prototype of one total for a position, small | 20 · 29 · 51 | 52 · 56 · 74 | 35 · 38 · 35 | 3 |

Journal 94 had refused one running total, because the rows of a file that is merged away must be taken back. That was the wrong guess: a merge changes no row.
Only ended rows must be taken back, and the pageserver has their tuples in hand when it finds them. It now sends the columns that totals use (version 17 of the feed's protocol).

## What the prototype could not do

It kept 60 s of steps, and scanned anew after a foreseen transaction, a value out of line, a laggard or an idle minute. At 12 TB each such scan is up to 2,700 CPU seconds.

| Way to mend that | Why not, or why |
|---|---|
| Ask the pageserver for the difference since the total | It reads a bulk load's pages a second time, for each total and each node |
| Keep the snapshots before and after each such step | The history would hold tails for as long as its slowest total |
| **A total holds its own scan, and compares that with the statement's** | Chosen. It is right whatever has happened, so it can be the default, and the history is only a short cut |
| Either the history or the comparison, for the whole way | One step without values would decode every row group that a cancellation has touched since. A first build always has such a step |
| **The history lists the blocks of which it lacks values** | Chosen. Only those are compared |

Only the chosen ones were built. A scan, a move and a recheck are then one routine: from no rows, from a total's rows, and to no rows.

- **Leaps are in the history too.** A busy machine often leaves Kestrel's largest table behind for a step. A statement then takes it to a position off the laggard's own way, so entries form a tree.
- **Totals advance every 3 s, not with each step.** Advancing passes over all groups, and a statement brings a total the rest of the way.
- **Never slower than a scan.** Each route is weighed against the scan. An unused total may cost one scan in upkeep, and one more for each use, up to 16. One that goes before its first use is not made again for ten minutes.
- **Up to four spans** of one aggregate are kept, or a query of the last minute and one of the last quarter would drag one total to and fro.
- **An error on the way is not the statement's.** `sum(100 / g)` passes a row with a zero that came and went. The prototype would have failed there.

**The cost.** A read far in the past scans, where the totals by file served it. So does the first statement after a change to the table's columns.
Each piece with ended rows of a watched table takes a second job in the pageserver's worker, and nodes that watch different columns do not share that table's pieces.

## What it gains

All runs had 10 million bookings, 2 GiB and a release build without LTO, on a machine whose load was 100 to 250 on 32 cores. **No other size was run, and nor was the old code beside it.**
So that the cost is the same from 5 to 200 million bookings is argued, and not measured.

| 600 queries at 30 a second | The node's cores | |
|---|--:|---|
| The changes of 4,000 writes a second | 0.61 | |
| Those of 40,000, of which the starved writer made 69% | 0.77 | The queries took 29 s and not 20. Asked one by one afterwards, each waited 0.8 s for its tables, and their CPU with all that the node did meanwhile came to 2.7 cores. An earlier try, on a busier machine, could not follow the log |
| The prototype, and totals by file, at 45 million bookings and 93% and 67% of the peak | 1.24 and 4.57 | Earlier runs |

CPU ms of the node for one query, under the changes of 4,000 writes a second. Each figure is a median of six, and the runs took turns.

| | `demand_now` | `price_board` | `busiest_lanes_now` | `revenue_by_week` | `cancellations_by_segment` | `audit` | Cores at the job's shares |
|---|--:|--:|--:|--:|--:|--:|--:|
| Totals | 13, 15, 16 | 17, 17, 22 | 20, 22, 31 | 23, 23, 27 | 45, 47, 47 | 25, 27, 28 | 0.51, 0.55, 0.64 |
| Scans | 13, 10 | 20, 19 | 28, 32 | 403, 386 | 316, 297 | 249, 241 | 1.53, 1.45 |

The four totals took 5 to 7 MB, where those by file took 22 MB at 5 million bookings and 89 at 20. Each was scanned for once, and equalled a scan afterwards.
The first two queries use no totals, and are now nearly two thirds of the job.

## Checked

`analytic/totals_in_time` compares totals with scans during random changes, and with the row store after them, on one node and scattered over two. Between those come added, dropped and swapped columns, rewrites, `TRUNCATE`,
partitions that come and go, a compaction, a split, killed pageservers, a failover and a paused node. A second test counts scans: one, through a bulk load, values out of line, a foreseen transaction and a pause.
[305-planted-bugs.patch](305-planted-bugs.patch) has six bugs to try them with, each woken by `PLANTED=name`. The tests caught five. They miss `reset`, probably because a reset table's rows are all born again,
so that the scan is the shorter route anyway. With `toast` awake, the recheck found the wrong total within 8 s and dropped it, and the next answer was right.

**Wrong guess.** A span that jumped made an aggregate's edges count double for ten minutes. But a window of one minute jumps after any pause, and would then have been scanned. It is ten seconds now.
