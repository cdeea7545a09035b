# U3: parallel queries' shared memory was on the disk, with no checksum

**How it showed.** Beyond `min_dynamic_shared_memory`, a parallel join's hash table was in mapped files. A test that damages them while the join waits made it fail.

**Cause.** The `mmap` kind of segment was chosen because a killed PostgreSQL leaves nothing of it outside its directory. What is mapped cannot be checked.

**Fix.** `shim/c/segments.c`. Each segment is a range of one sparse file in memory, which goes with the last process. Its file in the directory is a hole that
nobody reads. POSIX segments were not chosen: they outlive a kill, and containers have 64 MB of them.

**Test.** `failover/disk::parallel_queries_share_no_memory_through_the_disk`.

**Cost.** Segments take memory, as on a stock server. A query fails with 53200 if all of them together would pass `tidemark.process_memory_limit`, or leave less
than twice the memory's reserve. So does one that needs a segment under a limit on the size of files (`ulimit -f`), by reading. Speed was not measured.

**Checked independently.** A parallel join with a hash table of 283 MB, the same in batches, and a parallel index build gave the right rows. The file in memory
went back to 1 MB after each, and after a cancel, an error, and the termination of the workers or of their leader. After `kill -9` of a worker nobody held the old file.
Under a limit of 128 MB, a like join failed alone for lack of memory, and then ran with the default `work_mem`.
