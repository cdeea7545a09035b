# A pageserver fills a volume of its own

**The problem.** Published layers took at most half of what the file system had for them, and the default bound was two thirds of it, less 3/16. So 12 TB needed twice the SSD that its pages take.

| Option | Verdict |
|---|---|
| Nine tenths if no other node has the same host | Containers have their own host names, and may share a file system with each other and with a safekeeper |
| **Leave as much free as other files use** | Chosen: at least a tenth or 4 GiB, and never more than half of the room. Two that share a disk unawares stop at a third each, as before |

The room for new layers while the store is away is now at most 128 GiB, which is two hours of all of Kestrel's WAL on one shard. Of 2 TB, published layers get 83%, for 50%. That is arithmetic and a unit test: no volume was filled.

**Its memory** rose from 0.7 to 1.8 GB in 21 minutes, while its allocator counted 0.3 to 0.8. By reading, the difference is what the C library keeps of freed memory, which `quota` gives back as the limit comes near.
Giving it back sooner takes locks that ingest waits for, so nothing was changed. No longer run was made.
