# W146: Spark gave NULL for a large default beside a `numeric` with no precision

**Found by** independent testing of the fix of W114, which brought it.

**How it showed.** `lead(from_kg, 1, 99999)` was null in Spark 3.5.

**Cause.** The column had four whole digits. Spark casts the default to the column's type, and by default makes null of what does not fit.

**Fix.** Iceberg's Java client is told of at least 10 whole digits, which hold any `int`, unless a value has four places or more (`lake/src/rest/decimals.rs`).

**Open, since no type is right for all.** Spark gives a product one digit more than its factors claim together, and beyond 38 drops places down to six. A price, a tax and an exchange rate have 12 places, so they are exact only with at most 8 whole digits each.
A default of 999999999 needs nine. So counts and amounts get the room, and rates keep their places. A default beyond that is still null, and a product of four columns can be rounded where it was not before.

**Test.** None here, since the project does not install Spark. It was run by hand on Spark 3.5.7 with Iceberg 1.10.2.
