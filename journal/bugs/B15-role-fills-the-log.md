# B15: a role filled the server's log below the reserve

**How it showed.** With the disk below its reserve, a statement that ended its own session added 30 MB to the log, and so did a parallel worker.

**Cause.** Only a client's backend was silenced, and only up to ERROR.

**Fix.** Below the reserve, a process that serves a client or is in a database logs nothing short of PANIC. That covers autovacuum, which runs an
index's functions. Each of the server's own processes may log 100 more messages, since a role can make the postmaster speak too. A long message is
written a megabyte at a time, and cut off at the reserve.

**Test.** `operating/trouble`: `a_role_adds_nothing_to_the_log_below_the_reserve`, which failed before. The cutting was tried by hand: four messages of
400 MB at once left 298 MB of a disk of 1,500, whose reserve was 300.

**Cost.** Failed logins are not logged below the reserve either. In a JSON log, a line of over a megabyte becomes several.

**Checked independently.** The script passes, and reading found no further way for a role. `logging_collector`, which only a superuser can turn on, was not tried.

**With `logging_collector`** a message reached the collector in small pieces, and was written at once: one of 180 MB left 27 of a reserve of 100. The collector now writes a megabyte at a time too.
`tests/bugs/admitted/collected_message_passes_the_reserve.sh` fails at 1669b5b.
