# B238: A statement that logs a line waits for the quorum with its locks, so a hot row with `RAISE LOG` is updated many times slower

**Found by** independent testing of the primary's fixes.

**Cause.** K14's fix sleeps in the backend (`gate_admits_message`). At 2422ca2 a hot row fell from 2,335 to 146 updates a second.

**Fix.** The backend sends the finished line, with the position that it needs, down a socket, and a thread of the supervisor writes it once that is on a majority (`lines.rs`).
At first all sessions' lines queued behind one that was held, to keep the log's order, which was [B247](B247-a-statement-missing-from-the-log.md). On a busy machine and a debug build the hot row took 5,481 updates a second, and 3,843 with a line each.

| Not taken | Why not |
|---|---|
| Keeping the line in the backend until its transaction ends | A long job's progress would not show, and a timer in the backend is cancelled by every error |
| A worker of PostgreSQL's in place of the supervisor | It dies with the server, and takes the last lines before a crash along |

**First form.** The supervisor wrote to its own log, so with `logging_collector` the backend still waited: 84 updates a second of 4,595. The backend's standard error now travels with the line.

**Cost.** A line can reach the log a millisecond after its statement's reply.

**Remains.** The supervisor cannot write to syslog for a backend, which then waits as before. So it does for a line of over 32 kB, whose pieces others could come between.
`long_lines_hold_the_pools_backends.sh` is expected to fail.

**Tests.** In `tests/bugs/leaders`: `logged_lines_hold_the_pools_backends.sh`, which fails at 0d2f2c1, and `held_lines_keep_their_order.sh`.

**The script** once could not set its case up, at a load of 260, and its output was not kept. `pgbench` counts its logins towards its 4 s, and prints no rate if they take it all, as a gateway that was paused during them showed.
That is the likely cause. A control with no transaction is now run once more, and any failure prints what `pgbench` said.
At first the run with lines was repeated too. An independent check found that weaker, since a stall there is the bug itself.
