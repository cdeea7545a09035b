# B9: a pid from `pg_stat_activity` ended another session

**How it showed.** An operator read a job's pid and terminated it. The job had finished its transaction, so another session lost its own, and the function returned true.

**Cause.** The views show backends' ids, and a shared backend goes from session to session.

**What was not enough.** Refusing a pid whose backend had changed sessions since the caller's role last read the views. A monitor of the same role made every pid fresh. That is gone.

**Fix.** The views show a pooled session by the id that its driver was told, which names no other. Each backend knows its session's id (`tenants.c`). It is kept in the backend's status too, so that a transaction's
copy of `pg_stat_activity` names the sessions that it describes. `views.c` puts it into the results of the functions behind the views. A signal to a shared backend's own id is refused, with a hint.
An idle backend can be terminated once its gateway has given it up. If no gateway knows the session, as when its client has left, the signal goes to the backend that still works for it.

Changing the process id that PostgreSQL itself keeps would have needed no wrappers. It was not tried, since parallel workers find their leader by that.

**After a new password.** Sessions that could not log in again were still shown by their backends' ids, so that one round of terminating threw a user out: by sessions' ids, one that was
not listed could take a listed one's backend and stay. To the primary that is the same as a stranger in the job's backend, so no rule for signals can serve both. Now `pg_stat_activity` lists *every* such session,
for which it asks the gateways, and each goes by its own id. Backends' ids are shown and signalled only where no gateway lists the session. While all could log in again, no gateway is asked.

**What is left.** Such sessions are served only while a backend is left from before. If the one that is terminated is in the last of those, the others end with an error:
`gateway/last_old_backend_takes_the_rest_along.sh`. Without that rule a user would stay in behind a frozen gateway, and after `NOLOGIN` PostgreSQL opens no backend anyway.

**Test.** `gateway`: `signals::a_listed_id_does_not_reach_the_next_session_in_that_backend` and `signals::every_view_names_a_pooled_session_once_and_as_its_driver_does`, both seen to fail on 8ccbaf1.
The first used to expect that the listed id is refused. It now expects that it ends the job and spares the stranger. The two older scripts pass.

**Cost.** A pooled session's pid in the views is not the one in the log or in `top`. Reading the views takes a few catalog lookups for each shared backend, and each transaction two more writes to shared memory; unmeasured.
With sessions that could not log in again, reading a view takes a round trip to each gateway, and their idle rows are not part of a transaction's copy of the view.

**Checked independently.** 23 ways to read the views (target lists, lateral calls, scrolled cursors, parallel workers, JIT, ids out of range) ran 8,000 times beside writers, a killer and a new password. Nothing crashed, no bystander
was hit, and a role without rights neither signalled nor saw another's session. The changed test is as strict as before. Three holes were mended:
- `current_locker_pid` of `pg_stat_progress_create_index` was still a backend's id, which joined to nothing and took no signal: `signals::the_progress_of_an_index_names_the_session_that_it_waits_for`.
- The new password, above: `signals::after_a_new_password_an_id_still_names_one_session_and_none_can_dodge_a_round`. It replaces the end of `a_listed_id_does_not_reach_the_next_session_in_that_backend`,
  which expected the stranger to be hit. `terminating_a_roles_backends_ends_the_sessions_that_could_not_log_in_again` now has eight thieves for one, and expects 57P01 for 28000.
  `admission::a_session_that_can_open_no_backend_keeps_nobody_out` and `moving::sessions_with_an_old_password_end_with_the_last_backend_from_before` got rid of idle backends by terminating
  the idle rows, which now ends the sessions, as in PostgreSQL. They name the backends instead, and check what they did.
- Two gateways could give out the same ids ([U12](U12-missing-tests.md)).

Those mends were checked independently too. 24 pooled sessions, eight of them busy, were thrown out in one round after each of eight changes (passwords, expiry, `NOLOGIN`, a limit of 0, `CONNECT`, a closed database).
All were listed and ended, terminating one ended no other, and no other role was hit. After a rename, or no change, 16 or 17 stayed: that was [W34](W34-a-pooled-session-still-differs.md), since whose mend the gateways list every pooled session, and none stays.
The four changed tests are as strict as before: they keep their assertions, or expect a session's own end in place of a stranger's. 28000 is still checked in `moving`.

**Why it stays open.** Looked at again, and nothing was built. After `NOLOGIN` no backend can be opened, so with fewer backends than sessions, terminating those that are in them leaves the rest with none.
After a new password, a new backend could take the last one's place. But a user could then make one between the listing and the signals, and so dodge a round. A spare backend for each role and database, kept at all times, would
mend that half safely, and could double the backends where there are many roles.
