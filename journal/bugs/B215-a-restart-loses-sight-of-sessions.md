# B215: a restart loses sight of sessions on their way

**Found by** independent testing of the fix of B163.

**How it showed.** A cancel was answered and dropped, and `pg_stat_activity` lacked up to 129 of 1,500 sessions.

**Cause.** A session that has left the old process is in no directory until the new one has read it.

**Fix.** A cancel waits up to a second for its session to arrive.

The old process goes on listing a session that has left, and stays until the new one has read them all and has reached the primary. The shim shows each id once. A signal for a session that is found but has left is tried again.
Making the new process hold its answers until all had moved was considered: whoever asks may be in a transaction in the old one, and would wait for itself.

**Cost.** Logins wait 0.2 s longer in a `restart`. A session that moves and then ends is listed until the old process goes.

**Test.** `tests/bugs/moves/restart_loses_sight_of_sessions_on_their_way.sh`. No test signals a session on its way.
