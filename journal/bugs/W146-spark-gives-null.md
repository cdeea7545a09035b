# W146: Spark gave NULL for a large default beside a `numeric` with no precision

**Found by** independent testing of the fix of W114, which brought it.

**How it showed.** `lead(from_kg, 1, 99999)` was null in Spark 3.5.

**Cause.** The column had four whole digits. Spark casts the default to the column's type, and by default makes null of what does not fit.

**An attempt, built and undone.** With at least 10 whole digits for columns of under four places, any `int` was a right default. But products of three and four columns, which had been exact, were rounded.

**Open, since no type is right for all.** Spark gives a product one digit more than its factors claim together, and beyond 38 drops places down to six. A price, a tax and an exchange rate have 12 places, so they are exact only with at most 8 whole digits each.
A default of 999999999 needs nine. See also [the matrix of all types](W114-other-engines-round-numerics.md#no-declaration-is-right).

**Test.** `tests/bugs/outside/spark_gives_null_for_a_large_default.sh` fails. It needs Java, and was run on Spark 3.5.7 with Iceberg 1.10.2.

**Tried again with a snapshot for each reader**, in `postgres@now` on Spark 3.5.7. It fails as before. The node may now choose any decimal at no cost in the bucket, but the request for a table still does not say what the query is.
With a price of 1234.5678, a tax of 1.0725 and a rate of 0.9137, each cast to eight places and w digits before the point:

| w | `lead(x, 1, 99999)` | The product of the three, 1209.80638227735 |
|--:|---|---|
| 4 | **Null** | Exact |
| 5, 6, 8 | Right | Exact, with 21, 18 and 12 places |
| 10 | Right | **1209.806382** |

A w of 8 would pass the script. But a default of nine digits would still be null, and a product with 13 to 20 places, which is exact today, would be rounded. That trades one wrong answer for another, so it stays open.
