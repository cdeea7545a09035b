# B202: narrow numerics failed plain queries

**Found by** independent testing of the fix of W114, which brought it.

**How it showed.** On a `numeric` with no precision DuckDB overflowed in a product, and both it and pyiceberg refused a bound far above the values. 2422e60 answered all of these.

**Cause.** One narrow decimal was served to all engines. DuckDB multiplies decimals of up to 18 digits in 64 bits.

**Fix, for pyiceberg.** The files have at least 10 whole digits, and 18 digits in all where that allows it, so that they still hold a `long`. The catalog still tells other engines of a narrow type (`lake/src/rest/decimals.rs`).

**Open for DuckDB.** With 18 whole digits the script passed. But a product then claims 38 digits, and `CASE … THEN price * pieces ELSE price * pieces * (1 - cut) END` gave 55.02 for 55.022475.
DuckDB multiplies in 128 bits only from 19 digits on, and two such factors claim 38 already. An error is better, so that was undone. In [the matrix of all types](W114-other-engines-round-numerics.md#no-declaration-is-right), each decimal of a price's scale fails a product of four or rounds it.

**A failed attempt** kept the narrow files, and only widened the schema. pyiceberg binds a filter to each file's own type, and still refused.

**Not covered.** A bound beyond the file's digits, 10^16 for a price, is still an error in pyiceberg.

**Cost.** A table that has the narrow form is written anew once. In return, one whose values grow seldom is. Engines read a file by a narrower type than it has, which Iceberg's specification does not provide for. That was tried with DuckDB 1.5.5 and Spark 3.5.7 alone.

**Tests.** `tests/bugs/again/narrow_numerics_fail_plain_queries.sh` is expected to fail, for DuckDB alone. `exactness comparisons::a_product_of_numerics_is_not_rounded_beside_another` guards against the attempt.
