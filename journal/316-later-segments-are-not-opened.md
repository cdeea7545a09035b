# A relation's later segments are not opened

**The problem.** After any invalidation of a table, PostgreSQL closes its segments, and then opens and measures each one up to the one that it needs.
At 7.7 TB that is 7,700 files, and 46 ms of CPU in every backend at once, against 0.3 for the statement. A vacuum sends one for each 256 MB of new heap.

**The options.**

| | Verdict |
|---|---|
| Larger segments | Their size is compiled into PostgreSQL, which must stay stock |
| A `dup` for each open | Still two system calls a segment. Not built |
| Keeping the descriptors after PostgreSQL has closed them | 7,700 in each backend, beyond what PostgreSQL has counted. Not built |
| **A number that the kernel never gives out** | Chosen. The inventory already says whether a file exists and how long it is. A call that the shim does not replace fails on it, and `fsync` is pinned off |
| That for first segments too | Small tables gain little, and a directory that has gone would be noticed later. Not built |

**What it gained by itself,** in ms of CPU for an update after an invalidation, on a sparse table of 7,700 segments and an overloaded machine:

| | 15 | 18 |
|---|--:|--:|
| Before, on a quieter machine | 46 | |
| No system call for a later segment, or for any size | 9.9 | 8.9 |
| Also no `strtoul`, `strncmp` or search of the boot's list for each | 7.9 | |

About half of the 9.9 was PostgreSQL's own: printing paths, and allocating. So the cost still grows with the table, and only partitions bound it. The goal of 5 was not shown.
`every_backend_reopens_every_segment.sh` counts descriptors and not time, so that it holds on a starved machine. `SEGMENTS=7700` prints the figure above.
