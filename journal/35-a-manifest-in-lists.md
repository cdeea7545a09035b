# A manifest in lists

**The problem.** A shard's manifest named every retained layer with its stripes, and was written whole every 10 s and
read whole by its follower and by shard 0. `make bench-manifest` simulates one of eight shards at 12 TB: 96,000 parts
of images, and a day of change layers that touch 500 stripes each. That manifest is 78.8 MB, compressed. It is an
underestimate, since the simulated images do not name extents of Parquet.

| Option | Written in a round | A new replica reads |
|---|---|---|
| Whole, as before | 78.8 MB | one object |
| A log of edits, and a snapshot now and then (not built) | the edit, and a share of 78.8 MB | the snapshot, and every edit since |
| **A root with the newest layers, and unchanging lists of the rest** | **88 kB** on average, over 540 rounds with one expiry | the root, then at most 13 lists side by side |

The root is still the one object that a conditional write replaces, so nothing in the argument for fencing changed.
It marks which of each list's layers are still there. A list is written again when half of it is gone, and takes along
neighbours that are not twice as large. A shard with fewer than about 700 layers has no lists at all.

**The cost.** A round that writes a list makes one more request before its root. A reader whose root is stale may find
a list deleted, and reads the root again. The same retry mends a defect that fault injection found: one garbled read
of the manifest made a starting pageserver exit for good.

**What is left.** Only the bucket's side follows what changed. With each new layer a replica still indexes the whole
manifest, 0.56 s at this size on a busy machine, and writes all of it to its own disk.
