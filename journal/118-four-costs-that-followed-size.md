# Four costs that followed size

Independent testing at 8 GB to 12 TB found four places where work followed the size of a table or of a disk, and not what was asked. None needed a new format.
All figures are single runs on a busy machine. "Before" is a release build of 7f11d97, and "after" a development build, so only the large ratios count.

| Change | Kind of database | Before | After |
|---|---|--:|--:|
| `latest` after one update of 100 rows, the store at 2 to 5 s, a pageserver's disk of 64 MB | Thin, 8 GB | Refused after 60 s, with 13 layers fetched | Right after 6.4 s, with 28 fetched |
| `DROP TABLE`, with a cache of 256 MB | Sparse, 1 TB | 14.4 s | 0.18 s |
| The first 8 rows after a failover | Sparse, 7.5 TB | 3.0 s | 0.8 s |
| The disk that their free-space map takes | Sparse, 4.5 TB | 1,208 MB | Under 1 MB |
| CPU to note that a layer is open, among 6,000 on the disk; among 90,000 | The bookkeeping alone, outside a pageserver | 105 µs; 308 µs | 0.1 µs; 0.1 µs |

## A difference's layers

A comparison stops at the first page whose layers are absent, fetches those, and begins again. Each cold page was one more request in a row.

| Option, judged by reasoning | Against |
|---|---|
| Name every layer of the pages' stripes, from the layer map | It fetches layers for pages that are in memory, or were logged whole |
| Put all that is missing in the read's own `ReadError::Absent` | Eight tasks of 512 pages would queue up to 4,096 fetches ahead of a transaction's cold read |
| **After the first miss, try all the task's pages, and fetch what they lack beside the comparison** | The pages that are here are read twice |

Those fetches share two thirds of the room for transfers, and the comparison still fetches the one layer that it lacks next. So a small table does not queue behind a large one's, and a
warm comparison reads nothing more. The trial must not use `advance`: that replaces a remembered page with a later one, and the real comparison would then need layers that it did not need before.

TOAST chunks are found only in the rows, and are still fetched one layer after another. So are the pages of `ANALYZE` on the primary.

## DROP

The plan was to walk the cache in place of look-ups when it is smaller than the table. But PostgreSQL removes a table one segment of 1 GB at a time, so that is a walk for each gigabyte, and
gains nothing once the cache has some tens of gigabytes. Now the removal of a fork's first segment empties the later ones too, and one walk serves them all.

A look-up also outdated any fetch of that page in flight, and a walk sees only pages that have arrived. So a walk outdates every fetch in flight, and is used only from 128 MB on.
The 16 slots that a look-up is taken to cost are a guess. A vacuum that truncates many segments still pays for each.

## The free-space map

PostgreSQL extends a map page by page up to the one that it needs. It asks for the file's size after creating it, and takes zeros for an empty page. So the shim gives a new map its full size as a hole,
and a hole already matches a hole in its checksums. Making maps at the boot would have cost time for each large table, used or not.

Where the remaining 0.8 s go was not measured. That first statement also makes and opens the table's 7,680 placeholders.

## Open layers

Each opening sorted all open layers, and each admission or removal summed all local ones, under the lock that every page read takes. They are now a linked list and a running sum.
Eviction (`eviction::surplus`) still sorts all local layers while the disk is over its bound, and `LayerMap::current` visits every stripe. [119](119-change-layers-merged-by-key.md) has the rest.

## `make bench-size`

It was tried only at 8 GB sparse, 2 GB thin and 64 MB real, for seconds each. At 2 GB thin a cold page fetched 31 layers, of 0.45 MB together. At smaller sizes a disk of 8 MB can hold the page that should be cold, and the report then says 0 layers.
It does not scale time, which a day's rounds would need, and does not yet report held-back tables or the time to plan a query.

## A test that failed by chance

`a_block_that_comes_back_after_a_large_truncation_is_another_page` found the old row once in CI. Its block is one that the test's C function skips, which PostgreSQL itself never does in a table: it writes each block that it adds,
and the cache pins that. A skipped block is fetched, and the pageserver had the insert but not yet the truncation. Waiting for the first and not the second gave the old row in two runs of three.
The test now waits for both, so that only a page which the cache has kept can give the row. That was checked independently, by reading. Hash indexes do skip blocks, but read none before they fill it.
