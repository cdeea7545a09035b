# More small uploads at once

**The problem.** Each file that loses a row gets a deletion vector of its own, and each changed table about five objects. A lane had 256 uploads in flight, which at 2 to 5 s
is about 73 a second. A cut waits 10 s for a table, so one with 1,500 files under scattered updates was held back in every cut, and was then never imaged.

**The change.** A request now weighs at least 128 kB of its lane's bytes, about what a connection takes, and not a 256th of them. So a publisher of the default size has 2,048 in flight, and
the smallest still 256. Fetches have the same bound.

| 500 tables that each lose a row, the store at 2 to 5 s; two runs on a busy machine | `tidemark checkpoint` |
|---|--:|
| 256 in flight | 37 s, 39 s |
| 2,048 | 17 s, 16 s |

Also, a cut opened the index of every file whose first and last address enclose an ended one, which for files of scattered updates is all of them. It now
opens those that have a live row in such an address's stripe. That gain was not measured.

**Not shown.** The table of 1,500 stripes itself: on this machine, at a load of 130, only 608 of them had been imaged after nine minutes of set-up. By the rates above the limit moves from about
1,000 files to about 8,000. It is still a limit, and Amazon's S3 takes 3,500 writes a second for a prefix.

**For the next engineer.** The cure is one list of ended addresses for each cut, with Iceberg's vectors derived at their own pace. Until then, a held-back table should be imaged at its own
position, and images paced by bytes. Both are in the pageserver's `imaging/tables.rs`, and neither is done.
