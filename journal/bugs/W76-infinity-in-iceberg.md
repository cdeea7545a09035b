# W76: other engines read an infinite interval as 178956970 years

**Found** by independent testing, on the unreleased preview of 18. The refusals were all on the analytic endpoint, and the lake's writer printed the value as 15 does.

**Fix.** [The column's form says that it has infinities](../151-infinite-intervals.md), and Iceberg has `infinity` and `-infinity`.
