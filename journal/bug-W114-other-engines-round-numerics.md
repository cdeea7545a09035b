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

**Since then** wider types and integers were tried, and undone: [B202](bug-B202-narrow-numerics-fail-queries.md), [W145](bug-W145-sums-of-whole-numerics-round-others.md) and [W146](bug-W146-spark-gives-null.md). The last two show why no type ends all rounding.
