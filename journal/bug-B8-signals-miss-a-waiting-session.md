# B8: cancel and terminate missed a session that waited

**How it showed.** A queued DELETE was committed after its session had been terminated, or after it had been cancelled. With 900 prepared statements a cancel was lost.

**Cause.** A session did not read its signals while it queued. And it moves in while PostgreSQL reads a message, where a cancel is thrown away.

**Fix.** Terminate ends the wait and the session. A cancelled request goes on without a turn, behind a message that makes the shim cancel it before it executes. A cancel that arrives while a session moves in is kept in the same way.

**Test.** `gateway`: `waiting::a_signal_reaches_a_request_that_queues`, seen to fail on a6a0212. The cancel during a move is shown only by the script, which passes.

**Cost.** A cancelled request still needs a backend, so its error can be late while logins are blocked. A signal by the real process id, to a session that has a backend of its own, does not pass the gateway: such a cancel is still lost while the request queues.

What is left is shown by `gateway/cancel_by_real_pid_misses_a_waiting_session` in tests/bugs.
