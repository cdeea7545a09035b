# B844: an untested DuckDB could not multiply two numerics

**Found by** independent testing of the fix of [B756](B756-most-duckdbs-read-no-table.md), which caused it.

**How it showed.** `sum(price * pieces)` of 24.50 and 5 overflowed.

**Cause.** The fitted decimal was taken for a trick, and withheld from untested releases. With the stored `decimal(18, 8)`, DuckDB keeps a product within 18 digits.

**Fix.** Every release gets the fitted decimal again. It is true of the values, whatever the release does with it.

**Cost.** 1.5.0 to 1.5.2 may share [B843](B843-duckdb-cannot-join-on-a-numeric.md).

**Test.** `lake/untested_duckdb_cannot_multiply_two_numerics.sh`.
