# L24: an election passed over the safekeeper that had the commit

Found by independent review.

**How it showed.** A and C acknowledged while B lagged, everything crashed, and A lost its last write. All three were started, and within four rounds the commit was gone.

**Cause.** The candidate adopted the best log of the first majority to vote.

**Fix.** [One rule for a disk that may have gone back](../87-a-disk-that-may-have-gone-back.md).

**Tests.** quorum `old_disk_votes_before_the_member_that_has_the_commit`, which loses the commit without `DoubtfulElectionHearsAll`; safekeeper `lost_memory`.
