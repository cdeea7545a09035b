# B7: with a timeout of 200 ms, statements took 27 s

**How it showed.** 2,000 sessions with `statement_timeout = 200ms` wanted one locked row, and queued for the nine turns of crowds.

**Cause.** The wait for a turn had no deadline.

**Fix.** The shim reports the session's `statement_timeout`. A request that has queued for so long goes on without a turn. Failing it there instead would time out a `SELECT 1` that PostgreSQL answers.
So a statement can take twice its timeout, and the time to open a backend. A session with no timeout still waits for its turn.

**Test.** `gateway`: `waiting::a_request_queues_no_longer_than_its_sessions_timeouts`, seen to fail on a6a0212. The script passes.

**Cost.** Once the queue is longer than their timeout, such sessions load the primary as they would without a gateway, up to a backend each. Unmeasured.
