# K9: a failed INSERT used up a counter

**Found by** reading the documented limits.

**How it showed.** After a null in row 9,000, a temporary table's next number was 16,386, for PostgreSQL's 9,002. With a repeated key before a null, the error differed too.

**Cause.** Rows are numbered by the batch, and keys are checked at the end.

**Fix.** After a violation, one query for each key finds the first bad row. That decides the error and the counter. An `INSERT` that succeeds pays nothing.

**Test.** `tests/bugs/analysts/failed_insert_uses_up_a_counter.sh`, which fails at 1669b5b.

**Open.** After a bad value the counter is lower than PostgreSQL's (`analysts/bad_value_uses_less_of_a_counter`). A batch fails as a whole, and whether PostgreSQL has numbered the bad row depends on its plan.

**Tried by hand, and not built.** The idea was to have the row store run the source after such a failure, and to count the rows before its error. These are PostgreSQL's numbers for five rows, of which the third is bad:

| The bad value | Numbers used | Rows before the error | We use |
|---|---|---|---|
| In a column after the counter | 3 | 2 | 0 |
| In a column before it, in `WHERE`, or under `LIMIT` | 2 | 2 | 0 |
| Under a sort | 0 | 0 | 0 |
| Too long for its column | 3 | All 5 | 0 |

So the count is wrong for the two commonest cases. To get those right the row store would have to repeat the `INSERT`'s conversions in its order, within the 5 s that a failed statement may take, and some sources it cannot run at all.
Refusing the counter after such a failure would refuse the usual next step, which is to mend the data and insert again.
