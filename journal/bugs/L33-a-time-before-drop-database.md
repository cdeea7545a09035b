# L33: a restore to a time before `DROP DATABASE` lacked the database

**Found** by independent testing of the core, with no fault. It is the main use of `restore --to`.

**How it showed.** The applications are stopped, and some time later the database is dropped. `restore --to` any time in between exited 0, and the copy could not connect to it.
The analytic endpoint said that it did not exist. Likewise a copy had a later `setval`, `ALTER SYSTEM` or `ROLLBACK PREPARED`, and the relation map of a later `VACUUM FULL pg_proc`.

**Cause.** A time stood for the last record before the next commit ([36](../36-from-a-time-to-a-position.md)), as in PostgreSQL's own recovery, which has the same trap. Records that take effect
without a commit lie in that gap, and may be from hours after the time.

**Fix for a restore.** It ends at the last record that is known to be from before the time: a commit, a `PREPARE TRANSACTION` or a `ROLLBACK PREPARED`, each by its own stamp. The journal
has only commits' stamps, so the archived log of the gap is read. Stopping at the last commit alone was the first idea, and would have lost a transaction that was prepared after it.
`ALTER SYSTEM` has no stamp, so it now takes a transaction id, and a commit record follows. In an older release's log, one that no commit follows before the time is left out.
So it is near wraparound, where it takes no id: the first version of this fix brought B53 back.

**Fix for analysts.** Of all these they see only a dropped database. So their time goes back to the last commit only if the gap has a drop. Always going back was considered:
on an idle cluster that commit is older than the retention, and a position clamped to the oldest would race with its expiry.

**Cost.** A restore reads the gap's log once more. A read at a new time opens one more ledger. Neither was measured.

**Test.** `bucket/past`: `a_time_has_nothing_that_took_effect_later_without_a_commit`, which fails on the older build.

**Checked independently.** The fix refused a time before a restored cluster's first commit, since such a cluster has no log from before its last layer. The gap now begins no earlier than the archived log.
Test: `a_copy_can_go_back_to_before_its_first_commit`.
