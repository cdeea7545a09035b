# W153: a renamed column was taken for its table, or for the user

**Found by** independent testing of the change to [W120's fix](W120-names-that-columns-give-up.md) that gave `SELECT *` back, which brought it.

**How it showed.** In a table `event` with a `jsonb` column `event`, DuckDB counted no rows for one, since it took the name for the whole row. For a `jsonb` column `"user"`, DuckDB and Spark gave their own user's name. At d792f16 these failed clearly.

**Cause.** A name that a column had given up got a failing field only if another column had that name.

**Fix.** Tables' names and the engines' own count as in use too. Later testing found that the list lacked Spark's `grouping__id`.

**Cost.** `SELECT *` fails on such a table.

**Left.** A table's alias can still be taken for the column, like any other alias. That is W120.

**Test.** `tests/bugs/lake/renamed_column_is_taken_for_its_table_or_the_user.sh`.
