# W183: A held cursor ignores the value that a setting had at `COMMIT`, and a cursor ignores the path for a `regclass` as text

**Found by** independent testing of the fixes to prepared statements, cursors and temporary tables.

`DECLARE c CURSOR WITH HOLD ... WHERE tenant = current_setting('app.tenant')::int; SET LOCAL app.tenant = 2; COMMIT; FETCH` gives tenant 1's rows, and PostgreSQL tenant 2's. `tableoid::regclass::text` and `pg_typeof(x)::text` lack their schema after `SET search_path`. So does a held cursor's plain `regclass` if the row store or the catalogs give it. Other samples of W176.

**Cause.** `crates/olap/query/src/session/rows.rs`: `hold` drops the error, and the next `FETCH` compares with the settings of then, which are back. `is_printed_by_path` (line 492) sees only the result's types.

**Fix.** A cursor that is refused at `COMMIT` stays refused (`prepared/held_cursor_forgets_a_refusal`).

**Open,** and not tried, for a `regclass` or `regtype` that is made text.

**Test.** `tests/bugs/prepared/held_cursor_forgets_a_setting_at_commit.sh`. 0d2f2c1 has the bug too. 2422e60 shows it too.
