# B216: DuckDB overflows at 2^31 in a table that has a quotient

**Found by** independent testing of the fix of [W145](W145-sums-of-whole-numerics-round-others.md), which brought it.

**How it shows.** The product of two `numeric` columns with 2,000 and 1,800,000 fails, if another column of the table has 20 places.

**Cause.** DuckDB got the whole numbers of such a table as `int`.

**Fix.** That change was undone, and they are decimals again.

**Test.** `tests/bugs/lake/duckdb_overflows_on_small_whole_numerics.sh`, which failed with it.
