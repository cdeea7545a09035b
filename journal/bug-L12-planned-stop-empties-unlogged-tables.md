# L12: a planned handover, restart or stop emptied unlogged tables

**How it showed.** Each left 0 of 3 rows, without a word. A stock server keeps them over a clean restart.

**Cause.** Their pages are only in the leader's cache, and every end of an incarnation is a crash.

**Fix.** `handover`, `restart`, `down` and `node stop` of the leader refuse while an unlogged table has pages, until they are given `--discard-unlogged`.
`down --now` is a crash by request, and implies it. A foreground `up` asks for a second interrupt. The leader judges by its placeholders' sizes
(`primary/src/unlogged.rs`), so no login, lock or database that takes no connections is in the way. Keeping the rows would mean logging them, and was not tried.

Not covered: the first rows of an empty table that come between the check and the stop, a sequence's first values in a transaction that is still open, and a signal
sent to the node itself, as by a service manager.

**Test.** `failover/succession::a_planned_stop_discards_no_unlogged_rows_unasked`.

**Cost.** Those commands can refuse. A primary has a new route, `/unlogged-rows`.

**Checked independently.** `SET LOGGED`, `SET UNLOGGED`, a dropped table, and a database that takes no connections were each judged rightly. An unlogged sequence
of its own did start again after a handover, with no refusal. Now a transaction that has used one marks its init fork's mode as it ends, and the same commands refuse until it
is logged, restarted or dropped. So an emptied table needs `RESTART IDENTITY`. That costs one system call for each sequence that a transaction uses, not measured.
The test is `a_planned_stop_takes_no_unlogged_sequence_back_unasked`, which failed before. `bucket/restore` stops a cluster that has unlogged rows, and now says so.
A second look found that test as strict as before: the option only skips the refusal.

**Checked independently, again.** A marked sequence could be read, dumped, prewarmed, altered, dropped and copied with its database. A `nextval` in a subtransaction that failed, or in
a session that was ended, was noticed. Two were not: one before `DISCARD SEQUENCES` in the same transaction, and the copy that `CREATE DATABASE` makes of a used sequence.
Both are now marked: the test above, and `a_planned_stop_takes_no_copy_of_an_unlogged_sequence_back_unasked`, failed before. Those two mends have had no independent check.
