# W19: other engines skipped rows with NaN

**How it showed.** `WHERE v > 5` in DuckDB, and `v != 1` in pyiceberg, lost the NaN rows.

**Cause.** Parquet's minimum and maximum pass over NaN, and both engines skip a row group by them.

**Fix.** Float columns have no statistics in Parquet. They had none in the manifests, and our own scan uses neither.

**Left.** Files that are already written keep theirs until they are merged, imaged again or rewritten by `VACUUM FULL`. Nothing in a cut says which of them hold a NaN,
so mending them unasked would write every table with a float anew. docs/limits.md says so.

**Test.** `exactness/outside`: `a_filter_finds_nan`.

**Cost.** Other engines skip no row groups by a float. Unmeasured.
