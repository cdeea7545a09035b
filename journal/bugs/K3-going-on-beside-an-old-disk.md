# K3: `go-on-without` beside a disk that went back

**Found by** reading the promises' exceptions, and then reproduced.

**How it shows.** Safekeepers 1 and 3 acknowledge a commit. The first reboots on an earlier disk, and the cluster rightly waits for the third. The operator goes on without it, and the row is gone.

**Why no fix is possible.** The only copy is on the member that the operator has given up. The command cannot refuse just in this case, since an old disk and a rebooted one are alike, and refusing always would stop a cluster for good after one lost disk and a loss of power.
The election still adopts no less than any node that answers, or the bucket, has seen. The member that was given up keeps its log if it returns, and its status names the commits.

**Test.** `tests/bugs/admitted/going_on_beside_an_old_disk_loses_a_commit.sh`, expected to fail.
