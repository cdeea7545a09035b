# K14: the server's log can show a commit that is later lost

**Found by** reading the limits, and then reproduced.

**How it showed.** With no majority, one session committed, and another counted the rows with `RAISE LOG`. Neither client got an answer. After a failover the row was gone, and the count was in the log.

**Cause.** A commit is visible inside PostgreSQL before a majority has it, and only what goes to a socket waits at the gate.

**Open.** No change was made. No client is told of such a commit. The log's lines could wait at the gate too, but then sessions would log nothing just when the majority is away, and their last lines would be dropped.
A superuser's C function can make system calls of its own, which no library can hold back.

**Test.** `tests/bugs/admitted/servers_log_shows_a_lost_commit.sh`, expected to fail.
