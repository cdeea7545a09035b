# W41: a step of the clock was forgotten after 1,024 more

**How it showed.** Found by the check of [W17](W17-a-time-that-came-twice.md). After one commit that was stamped an hour ahead, 1,100 small steps back and a snapshot, `read_at` and `restore --to` the present time had that commit, with no error.

**Cause.** The ledger keeps the last 1,024 steps. Without the first, the search began after it.

**Fix.** If that list is full and its oldest step is still retained, the search begins at the oldest snapshot (`hindsight.rs`).

**Test.** `bucket/past`: `a_time_is_refused_however_many_steps_have_followed_the_one_that_brought_it_back`, seen to fail without the fix.

**Cost**, not measured. After so many steps within the retention, a time reads all the retained journal before it. No format changes.

**Checked independently**, with two shards, after 1,023, 1,024 and 2,200 steps whose stamps rose, with snapshots among them and a handover. A time among the steps and one after them were refused
by `read_at` and `restore --to`. One from before the commit that was stamped ahead was read and restored.
