# B202: narrow numerics failed plain queries

**Found by** independent testing of the fix of W114, which brought it.

**How it showed.** On a `numeric` with no precision DuckDB overflowed in a product, and both it and pyiceberg refused a bound far above the values. 2422e60 answered all of these.

**Cause.** One narrow decimal was served to all engines, though only Spark needs it. DuckDB multiplies decimals of up to 18 digits in 64 bits.

**Fix.** The files have at least 10 whole digits, and 18 digits in all where that allows it, so that they still hold a `long`. The catalog tells DuckDB of 18 whole digits, and Spark of fewer (`lake/src/rest/decimals.rs`).

**A failed attempt** kept the narrow files, and only widened the schema. pyiceberg binds a filter to each file's own type, and still refused.

**Not covered.** A bound beyond the file's digits, 10^16 for a price, is still an error in pyiceberg.

**Cost.** A table that has the narrow form is written anew once. In return, one whose values grow seldom is. Java's client reads a file by a narrower type than it has, which Iceberg's specification does not provide for. It was tried with Spark 3.5.7 alone.

**Tests.** `tests/bugs/again/narrow_numerics_fail_plain_queries.sh`, which fails without the fix, and `exactness comparisons::a_numeric_has_room_for_products_and_its_whole_numbers_round_no_sum`.
