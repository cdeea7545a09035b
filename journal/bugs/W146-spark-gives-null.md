# W146: Spark gave NULL for a large default beside a `numeric` with no precision

**Found by** independent testing of the fix of W114, which brought it.

**How it showed.** `lead(from_kg, 1, 99999)` was null in Spark 3.5.

**Cause.** The column had four whole digits. Spark casts the default to the column's type, and by default makes null of what does not fit.

**An attempt, built and undone.** With at least 10 whole digits for columns of under four places, any `int` was a right default. But products of three and four columns, which had been exact, were rounded.

**Open, since no type is right for all.** Spark gives a product one digit more than its factors claim together, and beyond 38 drops places down to six. A price, a tax and an exchange rate have 12 places, so they are exact only with at most 8 whole digits each.
A default of 999999999 needs nine. See also [the matrix of all types](W114-other-engines-round-numerics.md#no-declaration-is-right).

**Test.** `tests/bugs/outside/spark_gives_null_for_a_large_default.sh` fails. It needs Java, and was run on Spark 3.5.7 with Iceberg 1.10.2.
