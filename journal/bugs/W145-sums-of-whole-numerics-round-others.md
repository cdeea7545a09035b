# W145: sums of whole numerics rounded others

**Found by** independent testing of the fix of W114, which missed it.

**How it showed.** Beside the sum of a `numeric` that holds only whole numbers, DuckDB rounded another sum: 34.49 became 34. It rounds quoted literals too.

**Cause.** DuckDB's sum of a `decimal(p, s)` is a `decimal(38, s)` whatever p is, and where that meets another decimal the smaller scale wins.

| Tried or weighed | Result |
|---|---|
| A greater scale in DuckDB's schema, over the same files | Tried on DuckDB 1.5.5, with Parquet files of three precisions. It rounds a filter's constant to the file's scale, so even the unquoted `offer = 10.4` found 10 |
| A greater scale in the files | Not built. A literal with one more place is rounded all the same, and `sum(x * x)` has twice the scale of `sum(x)`. `id::text` would be `10.0000`, and pyiceberg's bounds must have the column's very scale |
| Telling DuckDB that such a column is a `long` | Built, and undone. The sums were right. But a `long` claims 19 digits, so a quotient beside it lost its 20th place, and independent testing found that `floor` went through a double |
| An `int`, in a table that has a quotient | Built, and undone. 2,000 times 1,800,000 overflowed |

**Open.** Each type makes another answer wrong, as [the matrix of all types](W114-other-engines-round-numerics.md#no-declaration-is-right) shows. DuckDB does the same for declared precisions.

**Test.** `tests/bugs/again/duckdb_rounds_sums_of_numerics.sh`, expected to fail.
