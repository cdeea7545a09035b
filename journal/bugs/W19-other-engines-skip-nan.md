# W19: other engines skipped rows with NaN

**How it showed.** `WHERE v > 5` in DuckDB, and `v != 1` in pyiceberg, lost the NaN rows.

**Cause.** Parquet's minimum and maximum pass over NaN, and both engines skip a row group by them.

**Fix.** Float columns have no statistics in Parquet. They had none in the manifests, and our own scan uses neither.

**Older files.** The first fix left them as they were, so an upgraded table still lost its NaN. A new file's floats now have bounds in the cut that rule nothing out. A table that has a file
without them is written anew, once, whether or not it changes. Until that has ended it is served as it was.

**Test.** `exactness/outside`: `a_filter_finds_nan`. In the lake: `only_an_older_versions_floats_are_written_anew`.

**Cost.** Other engines skip no row groups by a float, and an upgrade writes every table with floats once more. Unmeasured.

**Checked independently.** Eleven queries in DuckDB on `real`, `float8`, a list and a column of only NaN were right, before and after compaction. A table that a6a0212 wrote was not,
and is now. pyiceberg's `v > 5` omits NaN, where its `v != 1` and `v IS NAN` find it.
