# B247: A statement that commits can be missing from the server's log, with no notice

**Found by** independent testing of the primary's fixes.

**How it showed.** Two safekeepers paused for half a second. One session's error was held, another session dropped a table under `log_statement = ddl`, and the leader was killed.
The table stayed dropped, and the log had neither the statement nor a notice. At 0d2f2c1 it has the statement.
Likewise a transaction's own `RAISE LOG`, as an auditing trigger's, is now left out though its commit survives the failover. Before, the commit came after the line.

**Cause.** B238's fix queues every session's line behind one that is held (`messages_write`), also those of `log_statement`, which K14 says do not wait. The statement goes on and commits, while its line is only in the supervisor's socket.

**Fix.** Lines of `log_statement` and `log_duration` are written at once again. Any other waits only for the commits that it could show, and for its own process's earlier lines.
Lines of different sessions can therefore change places.

**Remains.** A line that is held is lost if the supervisor is killed, though its transaction's commit may survive. Only a wait in the backend prevents that, which is [B238](B238-a-logged-line-holds-locks.md), and sixteen times slower on a hot row.
`tests/bugs/forks/held_line_is_lost_with_its_primary.sh` is expected to fail.

**Test.** `tests/bugs/forks/statement_that_commits_is_missing_from_the_log.sh`.
