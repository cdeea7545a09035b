# A replica warms from its peer

**Problem.** A new replica fetched every layer from the bucket, at 2 to 5 s each, and rebuilt every table's pages from Parquet. Independent testing estimated 2.2 hours for a shard of 12 TB.
A split waits for the same, in each new pageserver.

| Option | Against |
|---|---|
| A question in the pages' protocol | A file of 128 MB would hold up the replies behind it |
| Every fetch asks the peer first | A follower's fetch is also its proof that the bucket has the layer, before it gives up its own |
| **The first warm-up alone asks, on the port for status** | The layers that are copied are not read from the bucket then, so a loss there is left to the listings and the scrub |

Peers are the replicas that are warm when the warm-up begins: those of the same shard and, for a new shard, of its parent. Four files are under way at once.
A peer that is silent for 3 s is asked no more, and what it lacks comes from the bucket.

An image that was rebuilt has no checksum of its whole file. So each copy is scanned, block by block, before it counts. The test damages every image of the peer, and the new replica then rebuilds them.
The fault harness met the same case by itself.

| Real rows: pgbench's 904 MB, imaged, in 63 layers, with a store of 2 to 5 s | Seconds of warming | CPU-seconds of the new replica |
|---|--:|--:|
| From the bucket | 10.5 | 8 |
| From the peer | 1.0 | 1 |

Single runs of a development build over loopback, at a load of 130. Either way the replica first takes 7 s to read the manifest and the ledger from the bucket.
