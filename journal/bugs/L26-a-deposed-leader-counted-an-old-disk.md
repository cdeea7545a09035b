# L26: a deposed primary counted a member that had forgotten its vote

Found by independent review.

**How it showed.** A and C elected a second primary while the first was paused. A returned on a disk from before its vote, beside B. The first primary woke, gave a stale read, and committed in a second history.

**Cause.** Witnesses were asked only in elections, and a restarted member counted after one lease, whoever had answered it.

**Fix.** [One rule for a disk that may have gone back](../87-a-disk-that-may-have-gone-back.md).

**Tests.** quorum `deposed_leader_meets_an_old_disk` and `vote_is_lost_with_no_reboot`, which fail without `DoubtfulCanvassHearsAll`, `DoubtfulMemberIsNotCounted` or `ImprintHoldsPromises`.
