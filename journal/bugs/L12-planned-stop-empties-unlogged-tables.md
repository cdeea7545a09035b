# L12: a planned handover, restart or stop emptied unlogged tables

**How it showed.** Each left 0 of 3 rows, without a word. A stock server keeps them over a clean restart.

**Cause.** Their pages are only in the leader's cache, and every end of an incarnation is a crash.

**Fix.** `handover`, `restart`, `down` and `node stop` of the leader refuse while an unlogged table has pages, until they are given `--discard-unlogged`.
`down --now` is a crash by request, and implies it. A foreground `up` asks for a second interrupt. The leader judges by its placeholders' sizes
(`primary/src/unlogged.rs`), so no login, lock or database that takes no connections is in the way.

**Test.** `failover/succession::a_planned_stop_discards_no_unlogged_rows_unasked`.

**Cost.** Those commands can refuse. A primary has a new route, `/unlogged-rows`.

**Checked independently.** `SET LOGGED`, `SET UNLOGGED`, a dropped table, and a database that takes no connections were each judged rightly. An unlogged sequence
of its own did start again after a handover, with no refusal. Now a transaction that has used one marks its init fork's mode as it ends, and the same commands refuse until it
is logged, restarted or dropped. So an emptied table needs `RESTART IDENTITY`. That costs one system call for each sequence that a transaction uses, not measured.
The test is `a_planned_stop_takes_no_unlogged_sequence_back_unasked`, which failed before. `bucket/restore` stops a cluster that has unlogged rows, and now says so.
A second look found that test as strict as before: the option only skips the refusal.

**Checked independently, again.** A marked sequence could be read, dumped, prewarmed, altered, dropped and copied with its database. A `nextval` in a subtransaction that failed, or in
a session that was ended, was noticed. Two were not: one before `DISCARD SEQUENCES` in the same transaction, and the copy that `CREATE DATABASE` makes of a used sequence.
Both are now marked: the test above, and `a_planned_stop_takes_no_copy_of_an_unlogged_sequence_back_unasked`, failed before.

**Checked independently, a third time.** Those two mends hold, but the first was one of a kind: after `nextval`, `ALTER SEQUENCE ... RESTART`, `nextval` and a rollback,
only the new file was marked. Now sequences are marked before every utility statement, and before every reply that may hold values, which covers an open transaction too.
The test is `a_planned_stop_sees_a_sequence_that_an_open_or_undone_transaction_has_used`.

## The race, and signals

**The race.** A first row that came between the check and the stop was acknowledged and lost. Now the command first opens a stream to each primary that it may stop,
and while that is open, a transaction that has written to an unlogged relation waits before its commit, as does a reply that may hold an unlogged sequence's value
(`shim/c/stops.c`). The writer leaves its trace before it looks for the bar, and the check comes after the bar, so one sees the other. If the command dies, they go on.
A check that finds nothing also waits until the log so far is on a majority: the rows may have gone by a `SET LOGGED` that is not saved yet.

A primary gets five seconds to answer, and no longer one, before it is taken for down and left unchecked. That has no test.

**Signals.** SIGTERM or SIGINT, to the node or to its postmaster, makes the same check each second, and stops once it passes. Until then the leader serves,
and its status says why. The units of `deploy` used SIGKILL, and now send SIGTERM with no time limit. A unit that is installed already must be replaced.

**Tests.** `nothing_unlogged_is_acknowledged_between_a_stops_check_and_the_stop` and `a_signal_stops_a_leader_only_once_no_unlogged_row_would_be_lost`.

**Cost.** A new route, `/unlogged-bar`. An older leader lacks it, so the race remains for the stop that upgrades it. `systemctl stop`, and so a machine's shutdown,
waits while there are unlogged rows. The marks cost a look at the session's sequences for each such reply, not measured.

**Checked independently, a fourth time.** SIGTERM or SIGINT to the node and all its children at once kept the rows, and an open transaction held up no stop. Two things were found:

- A `handover` that was interrupted let the writers go on, while its last request stayed good for a second. With pageservers that caught up in that second, an acknowledged row was lost, four times of four.
  Now a command that holds a bar sends a new kind of request, and the leader gives way to that only by fencing itself while the bar stands. An older leader has no bar, and gets the old kind.
  That case then kept its row four times of four. Its test sends the new request, so it was not run against the old code.
- A command that is suspended holds the writers for as long as it is, and nothing said why. After five seconds the status now does, which the test of the race also checks. The wait itself stays:
  if the bar lapsed, a `down` that is resumed would lose their rows.

The script of the signal changed only in a comment.

**Checked independently, a fifth time.** The leader took any bar for the asker's. So a late request, or one whose bar's connection had broken, discarded the rows as soon as another
command set a bar, even one that was about to be refused. Now the leader sets a bar of its own and looks for rows itself, as at a signal. That test had expected the handover in just this case.
It is now `a_late_request_for_a_handover_discards_no_unlogged_rows`, expects the row to stay, and failed before. It costs a handover two more looks.

**Checked independently, a sixth time.** The renamed test is stricter: it keeps the first check, forbids the loss that the old one expected, and still requires the handover.
The mend had one fault. A `--discard-unlogged` that was given up while the pageservers lagged left its wait behind, and a later request that was to keep the rows completed it, with no look.
Now only the latest request counts. The test is `a_request_to_discard_unlogged_rows_is_not_revived_by_one_to_keep_them`, which failed before. This mend has not been checked by another.

**A request that comes late.** "Latest" was the last to arrive, and nothing tied `--discard-unlogged` to a command that still ran. With the pageservers paused, such a `handover` waited,
a safekeeper was paused, and the command was ended. The pageservers went on, and three rows were written. When the safekeeper went on, about two seconds after its pause, it passed the request on, and the rows were gone.
`command/abandoned_handover_empties_unlogged_tables` showed that five times of five on b7f1eee, and passes if no safekeeper is paused. An earlier form, with a longer pause, missed it once there.
On af4d9c3, pauses of 10 and 32 s lost nothing, probably because the leader drops a connection that is silent for 2 to 4 s. A request that the network delays was not tried, and has no such bound.

**Fix.** No request is leave to discard any more. A command with `--discard-unlogged` holds a stream to the leader. When a handover is due, the leader sets a bar, asks on that stream,
and fences itself under that bar if the answer comes within a second. So the command was alive after the last writer got past the bar, however late a request or an answer is.
An open stream would not do, since a machine that dies closes nothing. With no answer, the leader looks for rows, as for any other request.

**Test.** `unlogged_rows_are_discarded_only_for_a_command_that_still_answers` loses its row on b7f1eee, and passes now. The script, unchanged, failed on b7f1eee and passed three times of three.
Checked independently: rows survived a killed and a suspended command, strangers are refused, and `restart` works with the option, also from a6a0212. The promise check then held on seed 290701.

**Cost.** A new route, `/unlogged-consent`, and one round trip in such a handover, not measured. While a stream is silent and requests keep coming, writers of unlogged relations wait, a second at a time.
An older leader lacks the route and discards as before. An older command cannot make a new leader discard by a handover: it gives up after a minute. Neither mix was run.

**Not built: keeping the rows.** Their pages could be logged at the stop. But the next boot would have to tell that stop from a crash, and pageservers would hold
pages that later truncations, which are not logged, never reach. That takes new formats, and refusing is safe.

**Checked independently, a seventh time.** It held. A handover was refused for rows in a database copied from a template, in an unlogged partition after `VACUUM FULL`, after an undone `TRUNCATE`, and under a prepared one. `safekeepers replace` kept the rows.

## What was left

A silent leader was taken for down: that was mended as [L60](L60-an-upgrade-dropped-unlogged-rows.md) and [B196](B196-a-short-placeholder.md).
A kill or a failover empties unlogged tables, as a crash of PostgreSQL does. Writers still wait for a suspended command, and SIGTERM for the rows to go.
Ending either wait would lose rows, so that takes keeping them over a stop, which is not built.

`tests/bugs/command/suspended_handover_holds_up_unlogged_writers.sh` is expected to fail.
