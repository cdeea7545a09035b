# 406: Cliffs among untuned queries

**The problem.** The CPU of a query that nobody tuned for should be half of DuckDB's on Parquet as a mean, and never over twice. Journal 357 left four cliffs.
So 64 [new queries](../bench/suites/untuned.sql) were written, before any profile, on 4 million shipments, a million visits and a million rows of fifty columns, with uneven keys.
The worst were none of the four: several distinct counts took 28 times DuckDB's CPU, grouping by `extract(year ...)` 18 times, and a pivot of `CASE`s 15 times.
The changes were then fitted to these queries, so the next measure needs new ones.

**The cause of most** is PostgreSQL's `numeric`. `CASE WHEN ... THEN price ELSE 0 END` has two scales, and a year may be infinite, so neither fits `Decimal128`. Each row then
went through a 32-byte `Numeric` in a `Result`, a checkpoint and a builder, and as a key through an allocation too.

**The roofline** is the scan. Filtering one column of Parquet took 13 ns a row here, and grouping by two with sums about 50, as in DuckDB. An exact quotient adds three divisions of integers to that, where DuckDB divides floats.

## What each change gained

CPU ns of the query node for each row, with no kept totals and no decoded columns kept, and 1% of the rows freshly changed. Old, new and DuckDB 1.5.5 took turns three times, each the mean of two runs,
on ten cores of a machine whose load was 70 to 130. Old and new gave the same answers. *Midway* is one run after the first half of the changes.

**Neither build is the released one.** Both lack LTO, and only the new one inlines within the SQL, query and lake crates. Queries that no change touches differ by up to a fifth, so a gain that small shows nothing.

| Change | Query | Before | Midway | After | DuckDB |
|---|---|--:|--:|--:|--:|
| Each distinct count reads the input by itself, where all were sorted | `distinct_several` | 2,017 to 2,145 | 126 | 113 to 131 | 73 to 77 |
| | `distinct_beside` | 733 to 906 | 94 | 81 to 87 | 42 to 45 |
| Calendar functions once for each date; then a trimmed number as a group's key | `months_of_date` | 533 to 583 | 215 | 43 to 46 | 31 to 33 |
| A quick `CASE` computes all its branches, shared parts are computed once; then a batch's sums at one scale | `pivot` | 842 to 868 | 199 | 145 to 161 | 54 to 58 |
| Rounding to tens stays in `Decimal128`; then it divides in 64 bits | `rounded` | 429 to 454 | 88 | 33 to 34 | 28 to 31 |
| The same `CASE`; then numerics compared in registers | `extremes` | 448 to 453 | 120 | 60 to 73 | 29 to 32 |
| `sum(n + k)` from one sum, count, least and greatest | `shifted_sums` | 90 to 104 | 17 | 13 to 15 | 7 to 8 |
| A quotient's scale is found in 64 bits, and sums of mixed scales add in place | `quotient_avg` | 412 to 421 | 81 | 73 to 79 | 28 to 31 |
| | `quotient_filter` | 263 to 277 | 141 | 95 to 104 | 20 to 23 |
| A condition on one text is tested on the scan's dictionary | `ilike_few` | 54 to 69 | 14 | 13 to 15 | 7 to 8 |
| Decimals become floats in one loop, and `corr` skips nulls itself | `corr` | 212 to 220 | 39 | 37 to 38 | 42 to 49 |
| Percentiles count bands of values, and sort only those that matter | `median` | 354 to 397 | 375 | 143 to 158 | 41 to 46 |
| A subquery's average is divided once for each value | `above_average` | 411 to 440 | 348 | 154 to 171 | 54 to 62 |
| Up to 8,192 groups of a thread, not 1,024, are merged without buckets | `g_city` | 89 to 105 | 89 | 50 to 57 | 35 to 37 |
| Up to 384 bytes a row, not 24 columns, go by codes and are kept. With decoded columns kept, one run | `wide_sums` | 475 | | 114 | 293 to 316 |

| Over DuckDB | Geometric mean | Queries over twice | The worst |
|---|--:|--:|--:|
| Before | 2.55, 2.46, 2.76 | 34, 32, 36 | 28 to 29 |
| After | 1.36, 1.36, 1.50 | 16, 15, 26 | 4.6 to 5.9 |
| With decoded columns kept, one run before and after | 2.22 and 1.10 | 29 and 17 | 30 and 5.6 |

**Both goals are missed.** So is that of 12 ns for a grouped scan, which takes 25 to 58 with few groups, and 12 to 41 from memory.

## Options not taken

| | Why not |
|---|---|
| Select a percentile among a group's values in memory, as DuckDB does | That state cannot spill. Bands cost three readings, and hold nothing that cannot |
| Put conditions that may fail into the scan, such as regular expressions | The sieves of sorts and joins would then hide errors that PostgreSQL meets |
| Divide in floats where a quotient only becomes a float | The last digit would differ |

The first half of the changes ran no faster with inlining than without, within the noise. **Wrong guess:** that a short path inside `Numeric` would do. After it, a quarter of a division was still
the passing of values and errors, and the checkpoint. So the kernels of `short.rs` never make a `Numeric`.

## Left

| Query | Over DuckDB | Lead |
|---|--:|---|
| `epochs` | 4 to 6 | `extract` parses its unit, and makes a `Numeric`, for each row |
| `quotient_*` | 2.3 to 5 | The exact division is 30 to 40 ns. A comparison with a constant could be decided by multiplying, but for near ties |
| `names` | 4.2 to 4.6 | Texts of the joined table are hashed for each row. Group by the join's key beneath the join, as totals do. It is no faster than before, and perhaps a tenth slower |
| `median` | 3.5 | The count of values has a reading of its own, though the bands have it |
| `pairs`, `top_urls` | 2.3 | DataFusion's tables, twice for each group |
| Grouped scans | | The profile is flat. Numbering two text keys is 14%, and making Zstandard's contexts for each chunk 2 to 5%, most of it a compressor that is never used |
