# B360: archiving was quadratic in a long statement

**Found by** the first load on [separate machines](../393-250-gb-on-separate-machines.md).

**How it showed.** While one statement logged gigabytes and nothing else committed, as in an index build or one large `COPY`, the archived position stood still for minutes, and the safekeepers' disks filled.
The first shard took in 170 MB a second and sent out under 20.

**Cause.** [B237](B237-down-compared-its-backlog-for-each-run.md)'s, in the uploader, which that fix had passed over. Before it names a run it compares the runs beyond the manifest with the safekeepers' log, until one has a commit.
With none, each run had all earlier ones of its round fetched and compared again.

**Fix.** A run that was compared is remembered with its tag. One of 8 MB or more with no commit, that this process has written, is not compared: without a commit it could prove nothing, and another history's has the same ends only if it has the same records.

**Test.** `pageservers/loads.rs`, which counts the bytes that the store sends.
