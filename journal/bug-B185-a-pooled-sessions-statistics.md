# B185: on 18, a pooled session has no statistics of its own

**Found by** independent testing of the drivers, at 2422e60.

**How it showed.** `pg_stat_get_backend_io(pg_backend_pid())` has no rows.

**Cause, by reading.** `views.c` translates the session's id only for 15's functions.

**Open.** No fix has been tried. One to try: translate it for 18's too.

**Test.** `tests/bugs/drivers/pooled_session_has_no_io_statistics_on_18.sh`, expected to fail.
