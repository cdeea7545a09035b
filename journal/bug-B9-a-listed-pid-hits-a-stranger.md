# B9: a pid from `pg_stat_activity` ended another session

**How it showed.** An operator read a job's pid and terminated it. The job had finished its transaction, so another session lost its own, and the function returned true.

**Cause.** The views show backends' ids, and a shared backend goes from session to session.

**Fix.** The shim notes when a session moves into a backend, and when a role last read process ids. If a session has moved in since, and less than 10 s ago, the signal is refused: false, with a warning (`signals.c`).
Two callers mean the backend and are let through: one that reads and signals in one transaction, and one that throws out a user who could not log in again.

Showing the made-up id in the views was considered and not tried: every view and log line would have to agree, and throwing a user out needs the backends.

**What is left.** A stranger is still hit if it has had the backend for 10 s, if the same role has read the views again meanwhile or never did, or within the one transaction. Terminating an idle backend returns true, and its last session goes on.

**Test.** `gateway`: `signals::a_listed_id_does_not_reach_the_next_session_in_that_backend`, seen to fail without the fix. The script passes.

**Cost.** A pid that another role has read, or that is from the log, can be refused for up to 10 s. One look at the clock for each move; unmeasured.

**Checked independently.** A busy session was cancelled and terminated, by a pooled and by a direct operator, beside four others that kept moving: by a listed id, in one statement, in a loop that commits,
by the driver's id and by `pg_backend_pid()`. None of 26 signals was refused. A stranger is still hit once the role has read the views again: `gateway/stale_pid_hits_a_stranger.sh`.
