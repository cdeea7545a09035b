# B9: a pid from `pg_stat_activity` ended another session

**How it showed.** An operator read a job's pid and terminated it. The job had finished its transaction, so another session lost its own, and the function returned true.

**Cause.** The views show backends' ids, and a shared backend goes from session to session.

**What was not enough.** Refusing a pid whose backend had changed sessions since the caller's role last read the views. A monitor of the same role made every pid fresh. That is gone.

**Fix.** The views show a pooled session by the id that its driver was told, which names no other. Each backend knows its session's id (`tenants.c`). It is kept in the backend's status too, so that a transaction's
copy of `pg_stat_activity` names the sessions that it describes. `views.c` puts it into the results of the functions behind the views. A signal to a shared backend's own id is refused, with a hint.
An idle backend can be terminated once its gateway has given it up. If no gateway knows the session, as when its client has left, the signal goes to the backend that still works for it.

Changing the process id that PostgreSQL itself keeps would have needed no wrappers. It was not tried, since parallel workers find their leader by that.

**What is left.** Sessions that could not log in again, as after a new password, are shown by their backends' ids, and a signal reaches whichever of them is there:
`gateway/pid_after_a_new_password_hits_a_stranger.sh`. One round of terminating must throw a user out, and by sessions' ids a busy user would dodge it.

**Test.** `gateway`: `signals::a_listed_id_does_not_reach_the_next_session_in_that_backend` and `signals::every_view_names_a_pooled_session_once_and_as_its_driver_does`, both seen to fail on 8ccbaf1.
The first used to expect that the listed id is refused. It now expects that it ends the job and spares the stranger. The two older scripts pass.

**Cost.** A pooled session's pid in the views is not the one in the log or in `top`. Reading the views takes a few catalog lookups for each shared backend, and each transaction two more writes to shared memory; unmeasured.
