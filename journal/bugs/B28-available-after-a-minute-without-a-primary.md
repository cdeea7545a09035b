# B28: `available` was refused in a lost majority that came after a minute without a primary

**How it showed.** In the check of [S10](S10-revoked-grant.md). The node had been current until the majority was lost, and refused ordinary roles at once.

**Cause.** Only a leading primary granted the lease.

**Fix.** A node that gets none polls the safekeepers. If a majority would vote for over two seconds on end, no primary had their lease meanwhile, and a node that is current after that takes its own.
A new leader already assumed that every node has one. A leader whose own lease has lapsed for two seconds now assumes it again. The argument is in the primary's README. No message has changed.

**Test.** `analytic/access`: `available_answers_if_the_majority_is_lost_long_after_the_primaries`. The leader's half needs a pause of between three and six seconds, so it was tried by hand:
beside a node that had long been paused, `REVOKE` returned at once, and after such a pause of the primaries it took the whole lease again, in the same term.

**Cost.** After such a lapse a withdrawal waits up to 66 s for a silent node, as after a failover. While no primary answers it, a node polls each safekeeper up to eight times a second.

**As it was.** A node that is cut off from a primary that does lead counts its minute from then. That primary cannot tell it from a dead one, so otherwise every withdrawal would wait for a dead node.

**Checked independently.** It let a revoked grant be honoured: [S12](S12-a-lease-that-no-leader-assumed.md), whose first test is also that of the leader's half.
