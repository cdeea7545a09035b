# W145: sums of whole numerics rounded others

**Found by** independent testing of the fix of W114, which missed it.

**How it showed.** Beside the sum of a `numeric` that holds only whole numbers, DuckDB rounded another sum: 34.49 became 34. It rounds quoted literals too.

**Cause.** DuckDB's sum of a `decimal(p, s)` is a `decimal(38, s)` whatever p is, and where that meets another decimal the smaller scale wins.

**Fix, for the sums.** DuckDB is told that such a column is a `long` (`lake/src/rest/decimals.rs`). The sum of integers takes the other side's scale.
A first form failed `a_numeric_is_not_rounded_beside_one_of_another_scale`: a `long` claims 19 digits, so a quotient lost its 20th place. In a table that has a quotient the column is therefore an `int`, if its values fit.

| Tried or weighed, for the rest | Result |
|---|---|
| A greater scale in DuckDB's schema, over the same files | Tried on DuckDB 1.5.5, with Parquet files of three precisions. It rounds a filter's constant to the file's scale, so even the unquoted `offer = 10.4` found 10 |
| A greater scale in the files | Not built. A literal with one more place is rounded all the same, and `sum(x * x)` has twice the scale of `sum(x)`. `id::text` would be `10.0000`, and pyiceberg's bounds must have the column's very scale |

**Open.** DuckDB rounds a quoted literal to the column's scale, and a sum beside one of a smaller scale that is not 0. It does so for declared precisions too, and no one type avoids it.
A quotient of another table now loses its 20th place beside such a `long`.

**Cost.** A product of two such columns fails beyond 2^63, or 2^31 for an `int`, and needs a cast. Independent testing met the second in a plain query. It stays, since a `long` there would round the quotient, and a decimal the sums.
It also found that DuckDB's `floor` of an integer is a double, so a column with over 15 digits stays a decimal.

**Tests.** `exactness comparisons::a_numeric_has_room_for_products_and_its_whole_numbers_round_no_sum`. `tests/bugs/again/duckdb_rounds_sums_of_numerics.sh` is expected to fail, now for its quoted literal alone.
