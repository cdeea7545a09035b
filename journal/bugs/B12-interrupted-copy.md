# B12: an interrupted `restore --to --store` could not be run again

**How it showed.** The second attempt said that the new bucket already held a cluster.

**Cause.** The first attempt had copied the genesis, and nothing said whose it was.

**Fix.** The copy first writes its deed, with a mark that is kept in `creating/`. Another attempt into the same directory knows
the bucket for its own, clears what the first left, and begins again. One into any other directory is refused.

**Test.** `bucket/owners`: `a_copy_that_was_interrupted_can_be_made_again_and_is_then_nobody_elses`.

**Cost.** The second attempt copies everything again.

**Checked independently.** The script `promises/interrupted_restore_is_refused` still failed: a `restore` that was killed after it
had formatted the safekeepers was refused the second time. It now repeats its answer until a safekeeper has run
(`a_restore_repeats_its_answer_until_the_cluster_has_run`).

**Checked independently, again.** A directory that was put back from a snapshot of just after a restore got that restore's answer, although the
bucket had more. The answer is now repeated only if the bucket ends there (`a_restore_does_not_repeat_its_answer_for_disks_that_were_put_back`).

**Checked independently, a third time.** With two shards, `restore` gave the same position after one and then two of the new safekeepers' disks were removed,
and refused once the cluster had committed and been killed. With the old `stopped` note put back beside those disks it repeated its answer, and `up` had the later commit.
