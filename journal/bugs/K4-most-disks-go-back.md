# K4: most disks go back together

**Found by** reading the promises' exceptions, and then reproduced.

**How it shows.** Two safekeepers of three acknowledge a commit while the store is away. They and the pageservers reboot on earlier copies of their disks, and the row is gone.

**Why no fix is possible.** No copy of the commit is left, nor any trace of it: every disk is byte for byte that of a cluster which never made it.
Only waiting for the bucket in each commit would keep it, and commits are promised while the store stalls. Any node that is left with later log holds the election up, or [stops writes](L61-a-machine-went-back-with-its-memory.md) when it returns.

**Test.** `tests/bugs/admitted/most_disks_go_back_and_lose_a_commit.sh`, expected to fail.
