# A page is read only from the layers that have it

**The problem.** At 12 TB each cancel of an old booking misses twice, and those set the job's p99. A trace on 11 GB showed where a miss went:

| Median µs | Layers searched | The pageserver's read | The whole miss |
|---|--:|--:|--:|
| Floor: loopback 75, one direct read 89 | | 89 | 164 |
| A heap page after 20 minutes | 9 to 11, of which 0.13 have it | 500 | 890 to 1,030 |
| With its image's index not in memory | 10 to 12 | 900 to 1,320 | 1,450 to 2,670 |
| A prototype: a Bloom filter for each change layer, kept by its writer | 0.3 | 200 | 520 |

The third row is the usual one at 12 TB. An index takes 40 bytes a page in memory, so the 256 MB for open layers cover 52 GB of a shard's 1.5 TB.

**The options.** Only the prototype and the choice were built.

| | Verdict |
|---|---|
| A filter in the layer's file | A new format. Earlier layers gain nothing, and a lost merged layer must come out again with its first checksum, so both formats would have to be written for ever |
| A filter from the layer's index | The first guess, and wrong: the index has only each block's first key |
| A filter that the writer keeps | Free, but lost at a restart, and the other replica never has one |
| Reading every change layer when it arrives | A bulk load would decompress all of its log again, and its layers are never searched in vain |
| **Reading one that has been searched in vain, once for each megabyte that it has** | Chosen. One way for all layers, whoever wrote them. The threshold bounds the work when outlines do not fit |
| Bloom's 10 bits a page, or the exact set at 16 | The exact set. It has no false hits, and a test can hold it against the layer page by page |
| An image's index without checksums, at 2 bytes a page | No: a byte would be used unchecked |
| Opening an image from its short index | Each miss would fill 80 KB, and push a change layer out of the 4,096 that stay open. So a lone page opens the file, reads once, and closes it |

An outline is never stored, so no format or protocol changes. An image's never says "absent": if it does not find the page, the file's index is asked.

**What it gained by itself.** 3 million bookings, imaged, then 100 s of the job. Random heap pages, 16 clients, all layers in the kernel's cache.

| For each miss | Before | After |
|---|--:|--:|
| The pageservers' read calls | 3.95 | 1.57 |

With five layers above the image, of which a tenth of the pages are in one, `misses.rs` requires at most 1.3 reads after a restart.

**The cost.** Up to 1/32 of `--pageserver-memory`, which covers 1,300 times as much of images, and one more reading of change layers whose pages are scattered.

**Not known.** The machine had five to eight times as many runnable threads as cores, so no time from it is given, and runs were single. The goals of 0.4 ms for a miss
on a cold disk, and of 35,000 writes a second with a cache of 256 MB, were not measured. A first comparison was spoiled by a retention of ten minutes, which had the table imaged during the run.
