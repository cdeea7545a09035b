# W134: a prepared statement read its literals anew, and outlived its type

**Found by** independent testing of the admitted wrong answers.

| How it showed | Outcome |
|---|---|
| After two labels of an enum were exchanged, other rows came | A statement remembers what each label meant, and is refused once if that changes. Refusing it for good left drivers stuck until they reconnected |
| It ran after a column's collation or domain had changed | Those are compared with the rest of its description |
| `'now'` was read at each run | Unchanged. The script now shows PostgreSQL giving that answer after an `ANALYZE` |

Freezing `'now'` would be staler than PostgreSQL ever is, since no `ANALYZE` reaches a query node. Refusing it would fail each such statement once its driver has prepared it.
A statement that the row store answers is read anew too, as after an invalidation, and is not refused for a new collation or domain.

**Test.** `tests/bugs/answers/prepared_literals_are_read_anew.sh`, `tests/bugs/answers/prepared_statement_outlives_its_result_type.sh`, which fail at d792f16.

**Checked independently.** Prepared changes of temporary tables remembered nothing. They now do as queries do (`queries/prepared_change_of_a_temporary_table_rereads_its_literals`).
