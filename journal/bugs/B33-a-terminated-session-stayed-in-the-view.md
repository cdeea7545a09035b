# B33: a terminated session stayed in `pg_stat_activity`

**How it showed.** In the check of [W34](W34-a-pooled-session-still-differs.md). A session had called `pg_backend_pid()` and stopped reading. After `pg_terminate_backend` with a timeout had returned true, it was still listed, as idle.
Besides, a9fd914 had made a test wait for terminated sessions to leave the view.

**Cause.** Such a session was ended without a word to its gateway, which sees a backend's end only as the client reads on. And an ending backend gave up its session's id before its row, so a caller might find nothing to wait for.
That second cause was found by reading: 16 runs of the test without its wait, and 238 rounds like it, did not show it.

**Fix.** The gateway is told whenever another session is terminated by its id. A backend keeps the id until its transaction and locks are gone, and takes it out of its row first.

**Test.** `gateway`: `signals::a_terminated_session_is_in_no_view_once_it_has_been_waited_for`, which fails on a9fd914. The other test no longer waits.

**Cost.** While a gateway is silent, terminating such a session waits for it like any other pooled one, 3 s.
