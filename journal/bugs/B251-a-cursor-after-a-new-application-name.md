# B251: A cursor of the row store is refused after a change of `application_name`

**Found by** independent testing of the fixes to prepared statements, cursors and temporary tables.

A job that shows its progress in `application_name` between fetches gets 0A000. So does a held cursor after `SET LOCAL application_name` between `DECLARE` and `COMMIT`. A held cursor with `pg_typeof(an integer)` is refused after any change of the path, even the end of a `SET LOCAL` that it was declared under.

**Cause.** 00d9c13d. `bears_on_rows` (`crates/olap/query/src/row_store/mod.rs`) counts `application_name`, which only `current_setting` can read.

**Fix.** That setting does not count. A cursor of the row store that does read it gets the old value, which is listed with [W183](W183-a-held-cursor-forgets-a-setting.md). A column of `regtype` is still refused under another path.

**Test.** `tests/bugs/prepared/cursor_is_refused_after_a_new_application_name.sh`. It passes on 0d2f2c1. 2422e60 does not show it.
