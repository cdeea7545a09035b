# B10: our own waits fired the timeouts for idleness

**How it showed.** A pause of the safekeepers fired `idle_in_transaction_session_timeout`, and the wait for a turn fired `idle_session_timeout`.

**Cause.** PostgreSQL starts those timers before its reply has left, and stops them only when it has the next request.

**Fix.** A backend whose timer runs waits for the majority itself, with the timer stopped (`gate.c`). A request queues only until half of its session's `idle_session_timeout` has passed since the last reply.
Time that a reply or a request spends in a gateway that is frozen, or hears late of the majority, still counts, as a slow network's would.

**Test.** `gateway`: `holding::a_session_is_not_idle_while_its_reply_is_held` and `waiting::a_request_queues_no_longer_than_its_sessions_timeouts`. Both fail on a6a0212, the second already at its earlier check, for B7. The script passes.

**Cost.** With either timeout set, the timer is stopped and started once more for each reply; unmeasured.
