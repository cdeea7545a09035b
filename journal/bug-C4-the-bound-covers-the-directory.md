# C4: pageservers filled a disk of four times their bound, and exited

**How it showed.** With `--pageserver-disk 64MB` on 256 MB, both replicas ended with "No space left on device", and again after each start.

**Cause.** Two caches of the lake's files had 2 GiB and 1 GiB beside the bound, fetched layers had 1 GiB more, and a failed write of a layer was fatal.

**Fix.** The caches are 1/8 and 1/16 of the bound, and a cache from a time with a higher bound is emptied at the start. Published layers keep to 5/8 of it, and to half of what the file
system has for layers. On a full disk ingest empties the caches, says so, and tries again; a read is refused for the moment, and not failed.

**Not changed.** Under a bound of 5.4 GiB, layers that a scan is still reading, or that cannot be evicted because the store is away, may pass it by up to
1 GiB. Without that a scan on a slow store never ends (seed 311). They now take only half of what the file system has free, so they cannot fill it. From 5.4 GiB on they are within the bound.

**Test.** `pageservers/bounds`: `the_caches_of_the_lakes_files_count_towards_the_bound`. A disk that is really full takes root, and is in the bug's script and the fault harness.

**Cost**, not measured. The default bound now caches 10 GiB of published layers, where it cached 16 and took 19 or 20.
