# W183: A held cursor ignores the value that a setting had at `COMMIT`, and a cursor ignores the path for a `regclass` as text

**Found by** independent testing of the fixes to prepared statements, cursors and temporary tables.

`DECLARE c CURSOR WITH HOLD ... WHERE tenant = current_setting('app.tenant')::int; SET LOCAL app.tenant = 2; COMMIT; FETCH` gives tenant 1's rows, and PostgreSQL tenant 2's. `tableoid::regclass::text` and `pg_typeof(x)::text` lack their schema after `SET search_path`. So does a held cursor's plain `regclass` if the row store or the catalogs give it. Other samples of W176.

**Cause.** `crates/olap/query/src/session/rows.rs`: `hold` drops the error, and the next `FETCH` compares with the settings of then, which are back. `is_printed_by_path` (line 492) sees only the result's types.

**Fix.** A cursor that is refused at `COMMIT` stays refused (`prepared/held_cursor_forgets_a_refusal`).

The one function that spells a name by the path (`display_name`) now notes that the statement reads `search_path`, as `current_schema` does.
In the row store a later `application_name` counts if the query names it (`prepared/cursor_in_the_row_store_keeps_its_application_name`).

**The rest,** where only a function or a view names `application_name` (`query/cursors_function_keeps_its_application_name`), is mended too. Counting that setting for every cursor was built for W176, and undone:
it refused each job that shows its progress there (B251). It was then thought that the row store could not tell, since PostgreSQL has no hook on the reading of a setting. But the shim already replaces `current_setting`.
It now sends a notice for each setting that it is asked for, ahead of the row that goes by it, and the node counts that setting as read. So `statement_timeout` and `client_min_messages` count too.

**Test.** `tests/bugs/prepared/held_cursor_forgets_a_setting_at_commit.sh`. 0d2f2c1 has the bug too. 2422e60 shows it too.
