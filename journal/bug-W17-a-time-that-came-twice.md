# W17: one commit under a clock that was ahead hid later commits from a time

**How it showed.** `read_at` a time, and `restore --to` it, left out 100 commits that were stamped before it, and said nothing.

**Cause.** Both stopped at the first commit that is stamped later, and looked no further.

**Fix.** They read on. If a commit that is stamped by that time follows one that is stamped over a second after it, the time is refused with both positions,
either of which can be asked for. They read as far as the pageserver's own clock says that the time had not passed, or was itself set back, and at least to the end of the next layer.

**Test.** `bucket/past`: `a_time_that_came_twice_is_refused_with_both_positions`.

**Cost**, not measured. A time reads the journal of one or two more layers. A commit that stalls for over a second between its stamp and its record makes the times
within that stall ambiguous too, and they are refused.

**Checked independently**, with two shards. The test fails on a6a0212, which answers. Of 100 times within a load of 300 commits a second and a bulk insert, none was refused or saw a later row.
With one commit an hour behind, a time just before it was refused, and those after it were right. With one an hour ahead and then a failover, a time after it was refused, and was right
once a snapshot lay between. A time before the failover left out only the commit that was stamped ahead. `restore --to` three of these times agreed with `read_at`.

## Smaller steps, and the next primary's clock

**How it showed.** With a step of 0.9 s, `read_at` counted 0 of 3 rows. And under a new primary whose clock was behind, a time was answered without that primary's commits once a layer had ended between.

**Cause.** In the log, a small step looks like commits that overtake each other. And how far to read on was guessed from the pageserver's clock.

**Fix.** The shim sees each stamp as it is taken, and marks a commit whose stamp is lower than one taken before (`c/stamps.c`). The mark is a replication origin in the commit's own record, so it cannot be lost without the commit.
A commit that is stamped by the time, and follows a later one and a mark or a boot, makes the time refused. The ledger keeps where the stamps went back, so the newest one tells, however much log lies between.
`restore --to` also reads the archived log that is in no layer yet. Commits that only overtake each other have no mark, and their times are answered.

Stamps that never go back were considered and not built: the hidden commits would be stamped after the `now()` that their client read next, and still be left out.

**Tests.** `bucket/past`: `a_time_is_refused_however_small_the_step_that_brought_it_back` and `a_time_that_comes_again_under_the_next_primary_is_refused`. Both fail without the fix.
Under 2,400 commits a second from 12 clients, none of 150 times was refused. With 15 steps of 0.2 s, 78 of 150 were, and none of the rest lacked the commit just before it.
That cluster had been made with layers of format 2, and `verify` passed.

**Cost**, not measured. A compare-and-swap for each commit, and 19 bytes for a marked one. A time reads the newest ledger too (for damage there, see [B51](bug-B51-restore-to-a-time-needs-later-objects.md)).
Layers with a journal or a snapshot have format 3. Older ones are read.

**Left.** An earlier version's log has no marks, so there the rule of one second is all.

**Checked independently.** With a clock that jittered, 671 commits were marked among prepared transactions, aborts, DDL and procedures. Both endpoints had all rows, also after a kill, and `pg_waldump` read the marks.
Stock recovery through a mark was only read. Under a good clock, with a restart, none of 81 times was refused. A step that is only in the archived log is refused, and has a test now. The changed test is as strict as before.
Clusters of a6a0212 came up on format 3 with all their rows, by `try-upgrade`'s ways `rolling` and `bucket`.

**A snapshot between the two comings.** That check found that such a time was answered with commits that are stamped after it, so a restore to before a mistake could have the mistake.
The ledger now also keeps the stamp that each step went back from, and the search begins before the step. The test is `a_time_is_refused_also_if_a_snapshot_lies_between_its_two_comings`, which fails without it.
It costs this: after one commit that is stamped far ahead, all times up to that stamp are refused, with their positions, until the step has left the retention.

**Checked independently**, that last fix, with two shards, a snapshot before the step and more after it, and a handover. Two times from before were read and restored, and three from after were refused.
It did not hold after 1,024 further steps: [W41](bug-W41-a-forgotten-step-of-the-clock.md).
