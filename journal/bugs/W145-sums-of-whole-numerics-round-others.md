# W145: sums of whole numerics rounded others

**Found by** independent testing of the fix of W114, which missed it.

**How it showed.** Beside the sum of a `numeric` that holds only whole numbers, DuckDB rounded another sum: 34.49 became 34. It rounds quoted literals too.

**Cause.** DuckDB's sum of a `decimal(p, s)` is a `decimal(38, s)` whatever p is, and where that meets another decimal the smaller scale wins.

| Tried or weighed | Result |
|---|---|
| A greater scale in DuckDB's schema, over the same files | Tried on DuckDB 1.5.5, with Parquet files of three precisions. It rounds a filter's constant to the file's scale, so even the unquoted `offer = 10.4` found 10 |
| A greater scale in the files | Chosen later, below. A literal with one more place is rounded all the same, and `sum(x * x)` has twice the scale of `sum(x)`. `id::text` would be `10.0000`, and pyiceberg's bounds must have the column's very scale |
| Telling DuckDB that such a column is a `long` | Built, and undone. The sums were right. But a `long` claims 19 digits, so a quotient beside it lost its 20th place, and independent testing found that `floor` went through a double |
| An `int`, in a table that has a quotient | Built, and undone. 2,000 times 1,800,000 overflowed |

**Fix.** It was first left open, since [each type makes some answer wrong](W114-other-engines-round-numerics.md#no-declaration-is-right). But they do not do so equally often.
Checked independently, on 60 queries over prices, counts, discounts, taxes and rates. 36 of them put two sums side by side, so this overstates how often it happens.

| Scale, and whole digits | DuckDB: wrong, errors | Spark: wrong |
|---|--:|--:|
| The first rows', few (before, after a load) | 31, 2 | 2 |
| 4, few (before, if the table was first published empty) | 3, 29 | 2 |
| 4, 12 | 6, 19 | 19 |
| **8, 12** | **0, 10** | 19 |
| **8, few** | Not run | **2** |

So the files have a scale of at least 8, DuckDB is told of 12 whole digits, and Spark of few. The 12 make a product a 128-bit decimal. The rule is therefore 20 digits in all,
which leaves a quotient's type as it was: 12 whole digits beside its 20 places would have DuckDB round it sooner.

On a cluster, those 60 queries now give DuckDB no wrong answer and 10 errors.

A stored scale under 8 no longer counts as fitting, so the publisher writes such a table anew as it does for a new value. Until then DuckDB is refused it.

**Cost.** One rewrite. A long product overflows in DuckDB, which is an error. A cast to text shows eight places, which `comparisons.rs` had required not to, and pyiceberg's decimal bounds need that scale.
A sum can still be rounded beside a decimal with fewer places than it needs, as with declared types. That we first wrote "over eight places" was wrong: a declared `numeric(10, 2)` rounds 1.458 to 1.46.

**Tests.** `duckdb_rounds_sums_of_numerics.sh`, `everyday_sums_are_exact_in_duckdb.sh` and `upgrade_gives_numerics_more_places.sh` in `tests/regress/lake`.
