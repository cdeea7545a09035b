# W145: sums of whole numerics round others

**Found by** independent testing of the fix of W114, which missed it.

**How it showed.** Beside the sum of a `numeric` that holds only whole numbers, DuckDB rounds another sum. It rounds quoted literals too.

**Cause, by reading.** The column is served with scale 0, so its sum is a `decimal(38, 0)`.

**Open.** No fix has been tried.

**Test.** `tests/bugs/again/duckdb_rounds_sums_of_numerics.sh`, expected to fail.
