# Sorts and windows of our own

**Problem.** With `--query-memory 1GB` and 10 million bookings, 14 of the 30 queries in `bench/suites/ordinary.sql` failed with 53200. With room,
a window's sum took up to 30 times DuckDB's CPU. DataFusion holds all of a window's input, and makes a scalar value for each row.

**Decision.** DataFusion still plans sorts, merges and windows, and a last rule has our code run them (`physical/spilling/`).

- A sort packs the bits in which a run's keys vary, and the row's number, into one integer. Only ties are compared by the rest.
- A merge sorts all rows up to the least last row at hand. The first rows of a sort are found by the same code, a batch at a time.
- A window puts its rows on a tape that spills. No edge of a frame moves back, so two cursors serve every frame, and the rows behind them
  are forgotten. This replaced both DataFusion's frames and our own for `EXCLUDE` and `RANGE`.

Rewriting `sum() OVER (PARTITION BY)` as a join was not built: it serves no `ntile`, `lag` or running total.

**Figures.** CPU seconds of the query node on 8 cores, single runs, with a load of 50 to 160 on 32 cores. Expect each to move by a third.
The first step is the sort and the window. The second is the merge, one answer for all peers, and `max` of numerics without a key. Builds took too long
to time the second step's three apart.

| Query | DuckDB, Parquet | Before | First step | Second step | Before, in 1 GB | Now, in 1 GB |
|---|--:|--:|--:|--:|--:|--:|
| `sum_distinct` | 1.3 | 12.1 | 2.1 | 2.3 | 12.6 | 3.0 |
| `latest_per_customer_row_number` | 2.1 | 4.6 | 1.3 | 1.3 | 5.0 | 2.4 |
| `lag` | 32.2 | 7.2 | 3.5 | 3.4 | failed | 4.4 |
| `running_total` | 2.4 | 13.9 | 1.3 | 1.2 | 11.0 | 1.8 |
| `share_of_total` | 0.39 | 11.5 | 10.6 | 1.8 | failed | 1.8 |
| `share_of_sailing` | 2.3 | 14.1 | 12.3 | 2.7 | failed | 3.7 |
| `ntile` | 2.0 | 2.7 | 1.3 | 1.1 | failed | 1.9 |
| `sort_offset` | 1.5 | | | | failed | 2.2 |
| `top_rows` | 0.27 | | | | 0.60 | 0.84 |
| `newest_rows` | 0.21 | | | | 0.79 | 0.96 |

Of the second step only the merge bears on `sort_offset`, which it took from 3.7 to 2.2 in 1 GB.

**Wrong guesses.**
- The shares' cost was not the window. It was `max` of a quotient, which printed each value to make a key.
- **Finding the first rows by batch has shown no gain.** In 1 GB the heap took 0.8 and 1.5 s for `newest_rows` in two runs. With the columns cached it is not measured.
- The first running total ignored `EXCLUDE`. The generated queries found that.

**Left.**
- `share_of_total` is 4.6 times DuckDB, which divides in floats. `top_rows` and `newest_rows` need the scan to learn the sort's bound.
- A window without `PARTITION BY`, and what follows it, runs on one thread.
- Moving aggregates of floats, texts and undeclared numerics still go through an accumulator for each row. Those of `min` and `max` of numbers no longer do; that gain is not measured.
- `array_agg` by customer takes 35 s in 1 GB, against 29 before and DuckDB's 25. The profile is the allocator's, under `Collect`.
