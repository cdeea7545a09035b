# B215: a restart loses sight of sessions on their way

**Found by** independent testing of the fix of B163.

**How it showed.** A cancel was answered and dropped, and `pg_stat_activity` lacked up to 129 of 1,500 sessions.

**Cause.** A session that has left the old process is in no directory until the new one has read it.

**Fix.** A cancel waits up to a second for its session to arrive.

**Open.** The view, and signals, can still miss one. No fix for that has been tried.

**Test.** `tests/bugs/moves/restart_loses_sight_of_sessions_on_their_way.sh`, expected to fail.
