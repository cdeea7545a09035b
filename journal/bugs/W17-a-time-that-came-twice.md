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

**Cost**, not measured. A compare-and-swap for each commit, and 19 bytes for a marked one. A time reads the newest ledger too (for damage there, see [B51](B51-restore-to-a-time-needs-later-objects.md)).
Layers with a journal or a snapshot have format 3. Older ones are read.

**Checked independently.** With a clock that jittered, 671 commits were marked among prepared transactions, aborts, DDL and procedures. Both endpoints had all rows, also after a kill, and `pg_waldump` read the marks.
Stock recovery through a mark was only read. Under a good clock, with a restart, none of 81 times was refused. A step that is only in the archived log is refused, and has a test now. The changed test is as strict as before.
Clusters of a6a0212 came up on format 3 with all their rows, by `try-upgrade`'s ways `rolling` and `bucket`.

**A snapshot between the two comings.** That check found that such a time was answered with commits that are stamped after it, so a restore to before a mistake could have the mistake.
The ledger now also keeps the stamp that each step went back from, and the search begins before the step. The test is `a_time_is_refused_also_if_a_snapshot_lies_between_its_two_comings`, which fails without it.
It costs this: after one commit that is stamped far ahead, all times up to that stamp are refused, with their positions, until the step has left the retention.

**Checked independently**, that last fix, with two shards, a snapshot before the step and more after it, and a handover. Two times from before were read and restored, and three from after were refused.
It did not hold after 1,024 further steps: [W41](W41-a-forgotten-step-of-the-clock.md).

## An earlier version's log

**How it showed.** By reading, and then with a clock that stands before the shim, so that nothing is marked. After a step of a microsecond a time lacked a commit. With a snapshot between, it had later ones.

**Cause.** That log has no marks, so a small step was taken for commits that overtook each other. Nothing in it tells the two apart.

**Fix.** There both are refused, with the two positions. To tell the logs apart, a primary now marks its first commit too, and the ledger notes whether it has seen a mark since the last boot.
Until it has, the search also begins a second before the time and goes on a second beyond it, by the commits' own stamps.
At first that mark counted as a step, so after 1,023 real ones a time from before them all was refused. It no longer does.

**Tests.** `bucket/past`: the three `a_small_step_in_an_earlier_versions_log_*` fail without the fix. `a_commit_that_was_only_overtaken_is_left_out_of_a_time` shows that a new log is not refused.
A cluster of a6a0212 answered a time across a step of 1 ms without its commit, and refused it after `restart`. Of 100 times within its load of about 3,800 commits a second, all were still answered, none with a later row.
A cluster of format 3 came up by `try-upgrade`'s way `rolling`.

**Cost.** Layers with a journal or a snapshot have format 4, for one more byte. Older ones are read. In a log from before this fix, a time is also refused if it lies between the stamps of two commits that overtook each other.
In stock PostgreSQL's log, from 32 clients on a busy machine, that was none of the time at 300 commits a second, 0.00005% at 2,400 and 0.06% at 10,000.

**Checked independently.** The first commit after a boot was in turn a `COMMIT PREPARED` with DDL, a transaction with 200 subtransactions, DDL and a notification, the one after a transaction that failed as it committed, and 24 at once.
Both endpoints had the same rows, `verify` passed, `pg_waldump` read the marks, and ten times around these boots were answered rightly. A user cannot set up an origin. The tests of `stock_recovery` pass, and each of their logs now has a mark.

## A large step in an earlier version's log

**How it showed.** `storage/earlier_log_hides_a_large_step`: the primary's clock alone went back by some seconds, a layer ended between the two comings, and the time lacked a commit.
And after a commit that the earlier version had stamped an hour ahead, a time from after the upgrade had that commit.

**Cause.** The search reads only the log near the time, and relies on the ledger for the rest. The ledger knows only marked steps.

**Fix.** The ledger notes up to where the log is unmarked. While any of that is retained, each of its layers is read for its lowest and highest stamp, four at a time (`unmarked.rs`). A pageserver keeps these in memory.
A time is refused if an earlier layer has a later stamp, or a later layer has one that belongs to the time. A cluster that this version began has no such log, and reads nothing more.

**Tests.** `bucket/past`: the two `a_large_step_in_an_earlier_versions_log_*` fail without the fix. The script passes.
A cluster of a6a0212 with two shards answered such a time without its commit, and refused it after `restart`, also from empty disks and in `restore --to`.
Its 33 other times, 30 of them under load, were all answered rightly, and one was restored. So were three of a cluster of format 3.

**Cost.** It lasts until that log leaves the retention, a day after the upgrade by default. The first time that a pageserver process is asked for, also a recent one, fetches all of that log's layers, and so does each `restore --to` a time.
From empty disks that read took 1.5 s for 67 MB of layers, and 38 s for 473 MB in a store that takes 2 to 5 s a request. Later ones took 0.1 to 0.9 s, but for one that read its position from the slow store, in 17 s.
By reading, a larger log makes reads by time fail after a minute each, until all its layers have been read.
One damaged layer there makes times fail. `restore --to` then names the position, which was restored. A snapshot of format 4 has a position more. Reads by position are not affected.

**Checked independently**, on clusters of a6a0212 after `restart`, with no step of the clock. One had two shards, transactions that were open across checkpoints, a retention of 200 s and empty disks.
While its old layers expired, a pageserver was killed and the primary handed over. 384 reads by time were right, and 66 were refused as not retained, none younger than 229 s. `restore --to` a time gave the right rows.
Another had 3 GB in its bucket, disks of 64 MiB and a store of 2 to 5 s. Its first read by time took 35 s. Meanwhile a commit and a read at `latest` together took at most 0.3 s, and none failed.
The layers filled the overdraft of 1 GiB: `du` once counted 1,145 MiB. A cluster of this version fetched no old layer for a time, after a handover, a killed backend, `down` and `restart`.
A read that needs over a minute, and damage, were only read.
