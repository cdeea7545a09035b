# B8: cancel and terminate missed a session that waited

**How it showed.** A queued DELETE was committed after its session had been terminated, or after it had been cancelled. With 900 prepared statements a cancel was lost.

**Cause.** A session did not read its signals while it queued. And it moves in while PostgreSQL reads a message, where a cancel is thrown away.

**Fix.** Terminate ends the wait and the session. A cancelled request goes on without a turn, behind a message that makes the shim cancel it before it executes. A cancel that arrives while a session moves in is kept in the same way.

A signal by the real process id of a backend that its session keeps used to go straight there, and was lost. Now the backend knows its session ([B9](B9-a-listed-pid-hits-a-stranger.md)), and
between transactions a cancel goes by the gateway. A request also leaves the queue when its session's backend ends.

**Test.** `gateway`: `waiting::a_signal_reaches_a_request_that_queues`, seen to fail on a6a0212. The cancel during a move is shown only by the script, which passes.
`waiting::so_does_a_signal_by_the_process_id_of_a_backend_that_the_session_keeps` was seen to fail on 8ccbaf1, and `cancel_by_real_pid_misses_a_waiting_session.sh` passes.

**Cost.** A cancelled request still needs a backend, so its error can be late while logins are blocked. A cancel of an idle session takes a round trip to the gateway. A SIGINT from the operating system is still for the process alone.
