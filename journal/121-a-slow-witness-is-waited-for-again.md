# A slow witness is waited for again, when the safekeepers are in doubt

**Problem.** Journal 87 deleted an election's wait for a silent gateway or query node, and its test, with no replacement as strict. If most disks have gone back, such a node may be the only one that knows.
A pause of half a second was enough for it not to be heard.

| Option | |
|---|---|
| Wait in every election | A dead query node would add 4 s to each failover |
| Wait whenever most safekeepers have restarted, as before | A killed process has an imprint that proves its disk, so the quorum no longer says who has restarted |
| **Wait whenever the election must read the bucket** | That is when no majority is sure of its disk, as after reboots. Such an election is rare, and waits for the store anyway |

**Test.** `a_slow_witness_is_waited_for_after_most_safekeepers_have_rebooted` is the deleted test with the same limit, and one more line, which takes the two imprints.

**What is left.** A machine that goes back with its memory passes for sure, so a witness that is slow just then is still not waited for. The old wait covered that case if the safekeeper's process was also restarted.
