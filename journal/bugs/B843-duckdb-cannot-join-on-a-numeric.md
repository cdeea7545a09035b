# B843: DuckDB can fail a join on a numeric with no precision (open)

**Found by** independent testing of the fixes for other engines.

**How it shows.** A join on such a column, with a filter on one side, gives an error.

**Cause,** by reading. DuckDB is told [another decimal](../100-a-decimal-for-a-numeric-with-no-precision.md) than the files have, and cannot push the join's filter through that cast. 1.5.0 answered when it got the stored type. 1.4.4 and 2.0.0 answer.
Giving it the stored type would bring back overflows in everyday products. No fix has been tried.

**Test.** `lake/duckdb_cannot_join_on_a_numeric.sh`, which is expected to fail.
