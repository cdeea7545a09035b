# W114: DuckDB and Spark rounded a numeric with no precision

**Found by** independent testing of what Tidemark assumes of other programs, and of the way from pages to columns.

**How it showed.** Beside a column of whole numbers, DuckDB's `coalesce` turned 9.99 into 10. In Spark, 0.00012345 + 0.00000001 was 0.0001235.

**Cause.** Every such column was `decimal(38, s)`. Both engines give a result all the whole digits that its operands' types claim, and round its fraction to stay within 38.

**Fix.** The digits before the point are chosen by the values, as the scale already was (`lake/src/scales.rs`): 4, 8, 12, 16 or 18, with two to spare. The steps stop at 18, which fits beside a quotient's 20 places.
A table is written anew when a value outgrows them. So it is when they are about two steps too many, or one huge value that came and went would leave the column rounding for good.

The lake's format is now 11. A table with the old form is read as it was, at past positions too, and is written anew by the first cuts. The catalog answers 503 for it until then.

**Weighed, and not built.**

- A narrower type in the schema alone, over the same files. Iceberg lets a reader widen a file's decimal, and not narrow it.
- Growing without a rewrite, which Iceberg allows. Images and merges rest on one form for all of a table's files. Only a parent uses it, so that its column stays readable while its partitions widen.

**Not mended.** A result that needs over 38 digits by its operands' types is still rounded, as it is for declared precisions. That includes the spare digits: in Spark, a `decimal(10, 2)` times a quotient's `decimal(28, 20)`
was rounded to 21 places, where PostgreSQL has 22. Less room would only move that bound, at the price of more rewrites.
A deleted row's digits count until its file is compacted.

**Cost.** One rewrite of each such table after the upgrade, and one more each time that a column's values grow about ten thousandfold. A first load whose later rows are over 100 times its first is written twice.
DuckDB multiplies decimals of up to 18 digits in 64 bits, so a product can now fail with an overflow, and needs a cast.

**Tests.** `exactness comparisons::a_numeric_is_not_rounded_beside_one_of_another_scale`, and `older_lake` on a lake that 2422e60 wrote. `tests/bugs/outside/duckdb_rounds_numerics_with_no_precision.sh` fails on 2422e60.
`scripts/try-upgrade` from 2422e60 passed as `rolling` and as `merged`, which reads past positions.

**Since then** wider types and integers were tried, and undone: [B202](B202-narrow-numerics-fail-queries.md), [W145](W145-sums-of-whole-numerics-round-others.md) and [W146](W146-spark-gives-null.md). The last two show why no type ends all rounding.

## No declaration is right

All that the catalog can tell an engine of a column is its name and its type. `tests/bugs/outside/declarations` serves the numbers 10 and 1801 as `int`, `long`, `double`, `string` and 62 decimals, from a real cluster,
and holds ten queries against PostgreSQL's answers for a `numeric`. It was run with DuckDB 1.5.5, Spark 3.5.7 and pyiceberg 0.12. Below, w is a decimal's digits before the point.

| Query | Wrong in DuckDB | Wrong in Spark |
|---|---|---|
| `sum(x), max(x) WHERE x > 5` | None, but `string` fails | `string` |
| `x` cast to text | `double`, every scale but 0 | The same |
| `x >= '10.4'` | Integers, scale 0 | Integers |
| The same with 35 places | All but `string` | All but `string` |
| `least(sum(x), sum(price))` | `double`, a scale below the price's | `double`, `string` |
| `coalesce(quotient, x)` | `double`, w > 18 | `double`, `string` |
| `x * quotient` | `double`. A scale of 20 fails | `long`, `double`, `string`, w > 13 |
| A product of three beside one of four | `double`, and from 19 digits at scales up to 2. `int` and most with a scale from 2 fail | `int`, `double`, `string`, w > 5 |
| `lead(x, 1, 99999)` | `string`. w < 5 fails | `string`, w < 5 |
| The same with 18 digits | `double`, `string`. w < 18 fails | `int`, `double`, `string`, w < 18 |

Each type is wrong somewhere in each engine, and the decimals that were not tried cannot escape. The cast to text needs scale 0, at which DuckDB rounds `'10.4'`. In Spark the product needs few digits, and the default many.
pyiceberg computes nothing. It was wrong only for integers, and for a decimal it refuses a bound of another scale or too many digits.

What is left is to serve no number under the column's name, as for an enum. Then `sum(price)` fails on every `numeric` with no precision, which is how most schemas declare a price.
The engines do all of this to a declared `numeric(p, s)` too, which is how the matrix is served. So the type stays as it is.

`tests/bugs/outside/other_engines_round_beyond_38_digits.sh` is expected to fail. The script that first showed this bug in Spark was run again with the narrow types, and passes.
