# W176: a cursor still ignores some later settings

**Found by** independent testing of the drivers and connectors, at 0d2f2c1.

**How it showed.** After a `SET`, `FETCH` computes under the old value: `current_setting` of a name in a column, and in the row store `default_text_search_config`, `xmlbinary` or `application_name`. A held cursor prints a `regclass` under the old search path.

**Cause.** `check_read_settings` (`query/src/session/rows.rs`) knows a name only once a kernel has run, which for a column is after the first check. For the row store it counts only the role, the path and custom settings. `hold` forgets the path, by which a `regclass` is printed.

**Fix.** A cursor remembers which settings have changed, and looks again after each batch whether it has read one. In the row store every setting counts that it is given, but for the timeout and the level of messages.
A column of `regclass` or its kin is refused under another search path, held or not.

**Test.** `tests/bugs/drivers/cursor_still_ignores_some_settings.sh`, which fails at 0d2f2c1.
