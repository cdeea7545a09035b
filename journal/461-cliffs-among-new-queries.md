# 461: Cliffs among 32 new queries

**The problem.** [406](406-cliffs-among-untuned-queries.md) fitted the engine to its 64 queries, and left six times DuckDB's CPU as the worst. So [32 more](../bench/suites/untuned.sql), from `share_of_group` on, were written before any profile, with two that DuckDB refuses or answers otherwise.
Four took 7 to 17 times DuckDB's CPU, and six more took three times or over. Only `extract` among those had been known. The suite itself did not load: DuckDB refused a timestamp with no seconds.

**The roofline** is the scan and a grouping, about 30 ns a row here. All the worst made a `Value`, a `Numeric` or a text for each row, or sorted all rows to find a few.

## What each change gained

CPU ms for 2 million shipments or half a million visits, without LTO or kept totals, with decoded columns kept. DuckDB 1.5.5 read Parquet with four threads.
Old and new took turns three times, each figure the mean of two runs, on ten cores of their own. Every answer was DuckDB's. The changes were built together, so each one's gain shows by the queries that it alone serves.

| Change | Query | Before | After | DuckDB |
|---|---|--:|--:|--:|
| `%` stays in `Decimal128`; `abs` and negation stay in registers | `remainders` | 817 to 961 | 114 to 131 | 48 to 72 |
| A distinct count of rows joins their fields' bytes, and makes no record | `distinct_pairs` | 1,781 to 2,125 | 190 to 224 | 93 to 149 |
| `float8` becomes `numeric` without being printed | `rounded_float` | 1,163 to 1,425 | 140 to 151 | 110 to 142 |
| Other aggregates with `DISTINCT` group by their values first | `sum_distinct` | 1,056 to 1,290 | 166 to 208 | 146 to 198 |
| | `listed` | 842 to 1,143 | 54 to 60 | 84 to 114 |
| `(array_agg(...))[1]` keeps one value for each group | `first_of_group` | 3,126 to 3,538 | 237 to 264 | 697 to 991 |
| `extract` reads its unit once, and makes no `Numeric` | `minutes` | 65 to 75 | 27 to 37 | 16 to 22 |
| | `hours` | 457 to 478 | 134 to 145 | 860 to 938 |
| | `seconds_apart` | 369 to 406 | 232 to 258 | 105 to 147 |
| | `epochs` | 99 to 116 | 62 to 77 | 19 to 23 |
| | `hours_late` | 134 to 151 | 100 to 120 | 19 to 33 |
| None | `g_two_texts` | 62 to 73 | 59 to 71 | 106 to 124 |

A float is an integer over a power of two, so its fifteen digits are one multiplication and one shift in 128 bits, with ties to even. Floats below 0.0001, or from 10^14 on, are still printed.

**Mistakes.** At first `string_agg(DISTINCT x, ',')` gained nothing, since its constant separator counted as a value to group by, and then since its `ORDER BY` read the `varchar` itself, where its argument was cast. And the first step computed `1000 / n` even where nothing read
`sum(DISTINCT 1000 / n)`, and so could fail where PostgreSQL does not. That was found by reading. Values that may fail now take the old way.

## Options not taken

| | Why not |
|---|---|
| Compare long numerics for equality by the key of groupings | Spans of time are derived through the key that keeps order, so `extract(year ...) = 2025` would have skipped no files |
| Use `Least` for the first element of an array | It gives the last of rows that tie, where the array has the first |

## Left

One run each, before these changes, on busy cores.

| Query | Over DuckDB | Lead |
|---|--:|---|
| `regex_few` | 8.7 | A pattern may fail, so it stays out of the scan, and each batch is searched for repeats. Test it on the dictionary, and keep the rows on which it fails |
| `against_group` | 3.8 | A window over whole partitions sorts all rows. It could be a join with the groups |
| `quotient_*`, `above_average`, `upper_group` | 2 to 3.1 | As in 406 |

What remains of `epochs` and `hours_late` is an interval made for each row, and the exact division. **The goals of 406 are still missed**, and grouped scans are unchanged.

**Tests.** `sql/tests/sql/shortcuts.sql` and `collations.sql` compare each change with PostgreSQL, with nulls, NaN, overflow and no rows. A unit test holds the cast against printing.
