# K9: a failed INSERT used up a counter

**Found by** reading the documented limits.

**How it showed.** After a null in row 9,000, a temporary table's next number was 16,386, for PostgreSQL's 9,002. With a repeated key before a null, the error differed too.

**Cause.** Rows are numbered by the batch, and keys are checked at the end.

**Fix.** After a violation, one query for each key finds the first bad row. That decides the error and the counter. An `INSERT` that succeeds pays nothing.

**Test.** `tests/bugs/analysts/failed_insert_uses_up_a_counter.sh`, which fails at 1669b5b.

**Open.** After a bad value the counter is lower than PostgreSQL's (`analysts/bad_value_uses_less_of_a_counter`). A batch fails as a whole, and whether PostgreSQL has numbered the bad row depends on its plan. No fix was built.
