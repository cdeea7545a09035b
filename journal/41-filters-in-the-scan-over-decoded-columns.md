# Filters in the scan, over decoded columns

**The problem.** Kestrel's 30 queries a second must share a machine with 40,000 transactions. Over 10 million
bookings, a million of them from the last minute, they took 2.9 cores, and the job has 20 to 40 million. Half
of the queries want one sailing's bookings of the last minute. Each decoded six columns of a million rows, copied
them to drop the deleted rows, and copied them again in a filter, to keep a few thousand. The tail had no statistics.

**Options.**

| | |
|---|---|
| Parquet's page index | Only the time is ordered, and row groups already prune by it |
| Parquet's own row filter | Still decodes the filtered columns for each query, and a column whose wanted rows are scattered is decompressed whole |
| Keep results | Every query is at a new position |
| **Keep decoded columns, and filter before copying** | Memory |

Only the last was built. Files never change, so a decoded column of a row group is good for ever, and deleted
rows stay a mask that each query makes for itself. A row group and a part of the tail are then the same thing to
the scan (`scan/block.rs`): it narrows the mask by each comparison, loads the other columns only if a row is
left, and copies once. A column that only a filter reads is never copied. A query gets one thread for each
256,000 rows that pruning leaves, where it used to repartition 32 ways whatever its size.

**Measured** with `make bench-queries BOOKINGS=10000000`, as CPU milliseconds, the median of three rounds of 20.
The machine was overloaded throughout, so elapsed times say little, and DuckDB 1.5.5, which took turns with each
build, shows how far the two runs differ by themselves.

| Query | Before | DuckDB then | After | DuckDB then |
|---|---|---|---|---|
| `demand_now` | 64 | 68 | 12 | 56 |
| `price_board` | 17 | 20 | 6.6 | 17 |
| `busiest_lanes_now` | 151 | 222 | 67 | 145 |
| `revenue_by_week` | 442 | 2,776 | 303 | 2,112 |
| `cancellations_by_segment` | 217 | 287 | 143 | 258 |
| `audit` | 666 | 898 | 410 | 748 |
| Cores for the mix | 2.9 | 6.9 | 1.3 | 5.3 |

Against DuckDB the mix went from 0.42 to 0.24. The comparison favours us: DuckDB decodes its Parquet each time,
and spends most of `revenue_by_week` on time zones. "Before" is the fairer figure for data that is not in memory.

**A stalled store.** Five minutes at the peak rate (6 million bookings and 1.2 million cancellations, made in
bulk, with no writer running during the queries) were read from the tail, and again once they were in files:

| Query | Tail | Files | Ratio |
|---|---|---|---|
| `demand_now` | 16 | 17 | 0.93 |
| `price_board` | 7.7 | 6.3 | 1.22 |
| `busiest_lanes_now` | 97 | 88 | 1.10 |
| `revenue_by_week` | 694 | 718 | 0.97 |
| `cancellations_by_segment` | 544 | 468 | 1.16 |
| `audit` | 753 | 696 | 1.08 |

The node held 2.0 GiB with that tail, and the mix took 2.5 to 2.7 cores over those 16 million bookings. Scaled by the rows
that each query reads, 31 million would take about 4. That is an estimate.

**A wrong guess.** Planning was thought to matter for the small queries, and they are now planned twice, once to
count the rows. It does not show in a profile. What does is comparing: 37% of `demand_now`, two of whose three
conditions hold for nearly every row. So a comparison is now skipped where statistics show that no row can fail it,
which came after these figures. The large queries are left with DataFusion's hash tables (40% of `audit`)
and `date_trunc` (23% of `revenue_by_week`).

**The cost.** Up to `query.decoded_bytes`, 4 GiB, of memory. A query with more than 24 columns streams past the cache.
