# A thin terabyte, and 4,000 sparse rounds

[191](191-twelve-sparse-terabytes-on-eight-shards.md) left two questions: whether a round's cost levels off, and what a lake of many files costs. These are single runs of release builds of 5f178e56, each a whole cluster on one VM of 8 cores and 32 GiB.
Every updated row was checked in both views, after a failover for the primary's, and the analytic view's count too.

```sh
bench-size thin=300GB thin=1TB --seconds 300 -- --shards 4 --safekeepers 1 --retention 2m --primary-cache 1GB
bench-size sparse=12TB --rounds 4000 --seconds 300 -- --shards 8 --safekeepers 1
```

| Five minutes of 800 scattered updates a second, the store at 2 to 5 s | Thin, 301 GB | Thin, 1 TB | Sparse, 12 TB |
|---|--:|--:|--:|
| Minutes to load and image | 15 | 57 | Not imaged |
| Commits a second | 800 | **203** | 800 |
| Their p99 | 348 ms | **227 s, as a backlog** | 27 ms |
| Time for which a table was held back | none | none | none |
| Cuts a minute | 5.4 | 4.9 | 2.0 |
| Objects a minute for the lake's own reads | 31 | 28 | 20 |
| Puffin files a minute | 894 | none | 36 |
| Requests to the store a minute | 1,478 | 6,089 | 819 |
| The first pageserver's memory, GB | 2.6 | 2.6, and 2.9 at most | 1.4 |
| A recent-data query, median ms | 7 | 10 | 16 |
| A cold page | 4.4 s, 0.03 MB, one layer | Not measured | 9.9 s, 0.23 MB, 12 slices |

A cold page's requests in a row were not counted. 12 slices in 9.9 s are two to four. The sparse table's cuts came only twice a minute, which is not traced. It was not imaged, so its lake had some 30 files, and each cut exported by itself.
The p99 at 301 GB was not traced either. Nearly each update misses the primary's cache, and all nodes share the 8 cores.

## The terabyte did not keep its rate

A shard's pages took 1.44 GB of its disk at 301 GB, so 4.8 GB at 1 TB. Two pageservers were given volumes of 7.8 and 9 GiB, on the **wrong guess** that those would do.
But a pageserver takes at most half of what is free with its own layers (`Room::of`), whatever its bound. They stopped at 4.0 and 4.6 GiB, and the rest of their pages came from the store.
64 writers who wait 3.5 s for one page in eleven make 200 commits a second. That fits the rate, but it is inferred: evictions were not counted, and the run was not repeated with room.
So 301 GB is the largest thin table that has kept the rate. No export began in the terabyte's five minutes, since its 14,900 files make one due every twelve.

## The rounds

4,000 rounds are 11 hours. A day's 8,640 fitted neither the disk nor the time.

| Sparse, 12 TB: the first pageserver, in rounds | 1 to 1,000 | to 2,000 | to 3,000 | to 4,000 |
|---|--:|--:|--:|--:|
| CPU-seconds a round | 0.27 | 0.35 | 0.52 | 0.54 |
| MB uploaded a round | 0.33 | 0.34 | 0.34 | 0.36 |
| MB of memory at the end | 1,003 | 1,128 | 1,285 | 1,390 |

**Bytes are level, but memory is not, and CPU has doubled.** In a straight line, a day ends at 2 GB and 1 s for a round of 10. A shard gains a layer with each round until the retention ends, so memory should stop there. That was not run.

The guess was that the loops over all layers made the CPU grow. A profile near round 3,100 had `LayerMap::with` and `needed_layers` at 3% each. Reading pages for differences took 28%, and `tidiness::candidates` 13%.
*Guess:* each of these pages changes every 22 rounds and is never imaged, so its chain grows. Real rows would spread those updates over 8,192 times as many pages.

The manifests' lists took nearly as much of the bucket as the layers: 368 MB against 418 on one shard, after 3,450 rounds.

## Done beside the benchmark, to fit 24 GB of disk

- The thin tables had `checkpoint --compact` during their load: once at 301 GB, and over and over at 1 TB. There, one pageserver's directory was on a second volume and one in memory. The benchmark could not remove that mount point, and so ended before its cold page.
- In the sparse run, old files of the Parquet caches were twice moved to a second volume behind links.
