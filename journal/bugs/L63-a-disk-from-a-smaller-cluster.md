# L63: one disk from a smaller cluster outvoted two sound ones

**Found by** independent testing of the known issues.

**How it showed.** A cluster grew from one safekeeper to three. The first rebooted on a disk from before that, while the store stalled and the others were paused. It elected a primary alone, without a commit.

**Cause.** The candidate asked the bucket for the list of safekeepers, and took silence for consent.

**Fix.** One or two voters in doubt elect nobody until the bucket has answered. The list there may be old too, so each safekeeper in the primary's file that those voters have never heard of must answer as well.

**Cost.** A cluster with one safekeeper does not come back from that one's reboot while the store is away.

**Test.** `tests/bugs/admitted/disk_from_a_smaller_cluster_loses_a_commit.sh`.

## A growth that the bucket missed

**Found by** reading that fix, and then reproduced: the cluster grew while the store was away, and the primaries kept their old files. Nothing that the candidate could reach named the two new voters.

**Fix.** Two rules, which leave no old disk without a witness:

1. With one or two voters, the leader promotes no joiner until it has read a roster with that joiner in the bucket. So a disk from before the wish is older than the list.
2. One or two voters in doubt also wait for each joiner of their own roster. So a disk from after the wish hears of the promotion. `go-on-without` ends that wait for a joiner that is gone.

| Not taken | Why not |
|---|---|
| Failing the command until the list is written | The change goes on without the command, and `status` would show three voters all the same |
| Listing each step before it is taken | A crash between the two leaves a list that no safekeeper ever reaches, and no election |

**Cost.** A cluster with one or two safekeepers gains none while the store is away. The command says so.

**Test.** `tests/bugs/admitted/growth_that_the_bucket_missed_loses_a_commit.sh`, which fails at 1669b5b.
