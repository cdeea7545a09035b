# L63: one disk from a smaller cluster outvoted two sound ones

**Found by** independent testing of the known issues.

**How it showed.** A cluster grew from one safekeeper to three. The first rebooted on a disk from before that, while the store stalled and the others were paused. It elected a primary alone, without a commit.

**Cause.** The candidate asked the bucket for the list of safekeepers, and took silence for consent.

**Fix.** One or two voters in doubt elect nobody until the bucket has answered. The list there may be old too, so each safekeeper in the primary's file that those voters have never heard of must answer as well.

**Cost.** A cluster with one safekeeper does not come back from that one's reboot while the store is away.

**Remains.** By reading: a change that reached neither the bucket nor the primary's file.

**Test.** `tests/bugs/admitted/disk_from_a_smaller_cluster_loses_a_commit.sh`.
