# W135: four small wrong answers

**Found by** independent testing of analysts' sessions, the guards and the admitted wrong answers.

| How it showed | Cause | Fix |
|---|---|---|
| An unlogged table's size was 0 | The row store has none of its pages | It is refused. In a list of tables it is null, with a warning, since a refusal would break `\dt+` for the whole database |
| `COPY` under policies lacked generated columns | PostgreSQL then copies a query | So do we |
| A NaN in a composite lost its sign in binary | A composite is held as its text | The row store sends composites with floats in binary |
| A correlated `unnest` lost its order in a join | A join dropped its key | The key outlasts joins, and the row store answers what relies on it. Only sorting by it differed from PostgreSQL for a small table, which it hashes |

**Cost.** Those composites and subqueries are read on one core.

**What is left, by reading.** A NaN in a geometric value still loses its sign, and so does one in a composite with the fallback off.

**Test.** `tests/bugs/analysts/unlogged_table_has_size_zero.sh`, `tests/bugs/guards/copy_under_policies_has_other_columns.sh`, `tests/bugs/answers/nan_in_a_composite_loses_its_sign.sh`, `tests/bugs/answers/joined_unnest_loses_its_order.sh`, which fail at d792f16.
