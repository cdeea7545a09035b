# K14: the server's log can show a commit that is later lost

**Found by** reading the limits, and then reproduced.

**How it showed.** With no majority, one session committed, and another counted the rows with `RAISE LOG`. Neither client got an answer. After a failover the row was gone, and the count was in the log.

**Cause.** A commit is visible inside PostgreSQL before a majority has it, and only what goes to a socket waits at the gate.

**Fix.** A session's line waits until the log that has been written is on a majority (`messages.c`). It needs no lease and no round, so with nothing uncommitted it does not wait, even with no majority.
If the incarnation ends first, the log has only the line's SQLSTATE and where it was raised. The server's own processes, panics, and the lines of `log_statement` and `log_duration` show no rows, and do not wait.

**Wrong guess.** This was first left open, in the belief that sessions would log nothing while the majority is away.

**Failed attempt.** The first form waited at the gate itself, and so for rounds that others had begun. `a_lease_alone_lets_no_read_out` found that. Three other tests signalled by `RAISE LOG` beside held commits, and now use a statement's duration.

**Cost.** The backend first waited itself, with its locks, which was [B238](B238-a-logged-line-holds-locks.md).

**Not covered.** What a superuser's C function writes by system calls of its own, which no library can hold back.

**Test.** `tests/bugs/admitted/servers_log_shows_a_lost_commit.sh`, which failed before.
