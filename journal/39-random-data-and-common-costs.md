# Random data under the generated queries, and what common expressions cost

## Random data

The generator of journal 21 read two fixed tables, and had run only 9,000 queries on a cluster. Now a seed also decides the
rows, which of them are in a cut, and the database's collation. [sql.md](../docs/sql.md) has the last run's figures.

| Found | Cause | Now |
|---|---|---|
| An answer where PostgreSQL reports a mismatch of collations, once in 100,000 | `COLLATE "default"` left no trace in a side of `INTERSECT`. It could also have **sorted by the other side's collation** | Refused. The next 100,000, on new seeds, had no difference |
| Plans that fail DataFusion's own check, 2 in 15,000 | It moves a window's sort below a join without the keys that are constant there, and then misses them | A join's columns are hidden from it before a window. None since |
| An internal error | The function that hides them was given a constant, and returned one row | It repeats the constant |

## Errors that only PostgreSQL raises

There were 60 in the first 100,000, and we read the shortest query of each error code and message. They are of four kinds.

- A column of a subquery that nothing reads, or a side of a join whose other side is empty. PostgreSQL computes it
  because it does not flatten that `UNION ALL`, or keeps a `WITH` query whole.
- A later condition, or item of `IN`, that an earlier one has decided.
- A constant that PostgreSQL folds though no row reaches it.
- A sort key under `LIMIT 0`, or a window's key for `lead(x, 0)`.

PostgreSQL's manual leaves the order of evaluation open, so we changed none of them.

## What common expressions cost

CPU milliseconds of a query node for one million rows, in the development build on a busy machine: one run before, and
the worse of two after. Of 65 expressions these were the worst that had a remedy.

| Expression | Before | After | Change |
|---|---|---|---|
| `percentile_cont` of floats | 3,790 | 250 | Sorts floats, not a key of bytes for each |
| `string_agg` | 3,330 | 870 | No pair for each row if the separator is constant |
| `avg(price)` over 30 rows | 3,060 | 1,630 | An exact sum takes rows back out |
| `least(price, 100)` | 2,570 | 840 | A `CASE`, and numerics compared without keys |
| `float8::numeric` | 1,010 | 100 | No printing if it has up to four decimals |
| `greatest` of integers | 490 | 10 | A `CASE` |
| `abs(price)` | 270 | 40 | Stays in `Decimal128` |

Left as they are: `ln` of a numeric, over 11,000; `jsonb @>`, 1,150; `power` of a numeric, 1,100.

At TPC-H's scale 0.2, in memory, queries 5 and 19 were slower than in PostgreSQL. An `OR` across tables, as in 7 and 19, now
also filters each table by its own part; we have not timed that. A query of 200 scalar subqueries took over 20 s to plan,
in DataFusion's statistics of a deep tree of joins, so ties in the order of joins now keep the tree shallow.
