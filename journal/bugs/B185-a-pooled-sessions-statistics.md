# B185: on 18, a pooled session has no statistics of its own

**Found by** independent testing of the drivers, at 2422e60.

**How it showed.** `pg_stat_get_backend_io(pg_backend_pid())` has no rows.

**Cause, by reading.** `views.c` translates the session's id only for 15's functions.

**Fix.** It does so for `pg_stat_get_backend_io`, `pg_stat_get_backend_wal` and `pg_stat_reset_backend_stats` too. The numbers are those of the backend, with what it did for earlier sessions.

**Test.** `tests/bugs/drivers/pooled_session_has_no_io_statistics_on_18.sh`.
