# C4: pageservers filled a disk of four times their bound, and exited

**How it showed.** With `--pageserver-disk 64MB` on 256 MB, both replicas ended with "No space left on device", and again after each start.

**Cause.** Two caches of the lake's files had 2 GiB and 1 GiB beside the bound, fetched layers had 1 GiB more, and a failed write of a layer was fatal.

**Fix.** The caches are 1/8 and 1/16 of the bound, and a cache from a time with a higher bound is emptied at the start. Published layers keep to 5/8 of it, and to half of what the file
system has for layers. On a full disk ingest empties the caches, says so, and tries again; a read is refused for the moment, and not failed.

**Not changed.** Under a bound of 5.4 GiB, layers that a scan is still reading, or that cannot be evicted because the store is away, may pass it by up to
1 GiB. Without that a scan on a slow store never ends (seed 311). They now take only half of what the file system has free, so they cannot fill it. From 5.4 GiB on they are within the bound.

**Test.** `pageservers/bounds`: `the_caches_of_the_lakes_files_count_towards_the_bound`. A disk that is really full takes root, and is in the bug's script and the fault harness.

**Cost**, not measured. The default bound now caches 10 GiB of published layers, where it cached 16 and took 19 or 20.

While the store is away nothing is evicted ([L4](L4-a-lost-layer-is-put-back.md)). With a full cache ingest then waits after 3 GiB of new layers under the default bound, where it had 16, and `latest` is
refused from there on. Commits go on. Letting cached layers give way was considered: nothing can show that the bucket has them while it is away, and one may be the last copy.

**Checked independently**, with a bound of 64 MB on 256 MB, in one run: 150 tables, values of 5 MB, four copies of a database by both strategies, 130 MB written while the store stalled, and both
replicas killed and started on a disk with no free byte. Neither exited, a commit during the stall succeeded, and both engines had every row at the end. Sampled each second, a directory had at most
62 MB until the stall ended, and 97 MB while it caught up, which is the overdraft.
