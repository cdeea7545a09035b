# L76: an upgrade refuses too late

**Found by** independent testing of the fix of L60, which missed it.

**How it showed.** A deployed upgrade refuses over unlogged rows only at `handover`, when they can no longer be saved. `SET LOGGED` and `pg_dump` fail by then, and only `--discard-unlogged` ends the outage.

**Cause, by reading.** No earlier step checks, and by then the old leader has no pageserver.

**Open.** No fix has been tried.

**Test.** `tests/bugs/again/upgrade_refuses_too_late_to_keep_unlogged_rows.sh`, expected to fail.
