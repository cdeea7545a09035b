# C9: one stored setting or prepared lock kept everybody out for good

**How it showed.** After `ALTER SYSTEM SET tidemark.process_memory_limit = 8` no login worked. With a byte that is not UTF-8 in the stored file,
the fallback was skipped and no primary booted. `LOCK pg_authid; PREPARE TRANSACTION` blocked logins on every later primary. And under a
setting that the analytic endpoint refuses, `up` waited a minute and then stopped a healthy cluster.

**Cause.** A boot was judged by the postmaster alone, and the file was read as text. Nothing looked at a prepared transaction's locks. `up` took
only two classes of error for an answer.

**Fix.** With stored settings, a boot counts only after a login. Any failure leads to the trials of L10, which read bytes and log in too.
`tidemark.ignore_stored_settings` in the cluster's configuration leaves out all of them and erases none. A transaction with an exclusive lock on a
catalog or its index cannot be prepared. `up` takes any error for an answer, but those that say that the endpoint cannot serve yet.
A transaction that an earlier build has prepared keeps its locks.

**Tests.** `refusals`: `only_the_stored_settings_that_keep_everybody_out_are_left_out_and_none_is_erased`, `what_cannot_be_made_safe_is_refused` and
`a_cluster_comes_up_though_an_endpoint_refuses_the_superusers_query`.

**Cost.** With stored settings, a failover takes one login longer, 3 s at most. Not measured.

**Checked independently.** Eleven prepared transactions. Locks on catalogs by `CLUSTER`, `REINDEX`, a view and a released savepoint were refused. Ordinary DDL, roles, an
extension and a weaker lock were prepared, and let others log in. A stored `idle_session_timeout` of 1 ms was not noticed, and cut off nearly every
client that paused for 5 ms. The trial login now waits 20 ms and then speaks, which a failover with stored settings pays too:
`a_stored_timeout_that_leaves_no_time_for_a_first_request_is_left_out`, which failed before. Until the next boot, `options=-c idle_session_timeout=0` gets in.

**Checked independently, again.** Over `down` and `up`, a stored `idle_session_timeout` of 5 ms was left out and reported, and one of 2 s was kept.
