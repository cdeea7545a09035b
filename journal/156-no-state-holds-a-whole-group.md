# No state holds a whole group

**Problem.** Distinct counts, percentiles and `mode` kept each group's values in one state, which cannot spill. Some took 5 µs a row.

**Decision.** The last rewrite makes them of operators that spill (`plan/whole_groups.rs`). A distinct count groups by the value first, if the aggregates
beside it can be added up from parts. Otherwise, and for percentiles and `mode`, a [window](155-sorts-and-windows-of-our-own.md) marks the few rows that decide the result.
On a small input, a sum of floats beside them gets its rows back in their first order, so that its last digits stay PostgreSQL's.

CPU seconds, measured as in that entry.

| Query | DuckDB, Parquet | Before | Rewritten | With that entry's second step | Before, in 1 GB | Now, in 1 GB |
|---|--:|--:|--:|--:|--:|--:|
| `count_distinct_uuid` | 0.97 | 55.0 | 2.4 | 1.7 | failed | 6.5 |
| `count_distinct_id` | 0.92 | 1.2 | 1.6 | 1.6 | 1.3 | 2.1 |
| `customers_per_sailing` | 1.4 | 2.5 | 2.9 | 1.8 | failed | 5.4 |
| `customers_per_week` | 4.1 | 0.97 | 1.8 | 1.8 | 1.8 | 2.3 |
| `median_cont` | 0.77 | 3.4 | 2.2 | 1.8 | failed | 3.0 |
| `median_disc` | 0.54 | 44.6 | 3.2 | 1.7 | failed | 3.9 |
| `median_by_equipment` | 0.56 | 2.4 | 2.3 | 2.0 | failed | 3.6 |
| `mode` | 0.84 | 46.7 | 1.3 | 1.4 | failed | 2.3 |

The second step does not touch the counts, so their two columns show the noise.

**Cost.** Distinct counts of integers had a fast set in DataFusion, and now take up to 1.9 times as long. One path that spills was preferred to two.

**Left.** Two medians are still over three times DuckDB. Selecting rather than sorting should close that.

**For whoever runs the suite.** DuckDB's `percentile_cont` of a decimal keeps the scale (1.01 for 1.01 and 1.02), so on some data the two medians differ from ours.
And in one run it had not finished `anti_join` after ten minutes.
