# How the sizes for 12 TB were derived

No machine here holds 12 TB, so [docs/sizing.md](../docs/sizing.md) multiplies small runs. Kestrel's database is 64% heap.

| Figure | Measured | Arithmetic, or guess |
|---|---|---|
| The primary's cores | 10 to 11 at 40,000 a second, and the gateway's 5 ([runs](runs-of-the-benchmarks.md)) | Twice that. Memory and disk are guesses |
| WAL | 17 MB a second ([172](172-where-the-bytes-go.md)) | 61 GB an hour |
| A pageserver's disk | A warm replica took 54% of PostgreSQL's size | 0.8 TB a shard, and recent changes. It uses two thirds of a disk ([130](130-a-pageservers-room.md)) |
| Its memory and cores | 1.4 GB for a sparse 1.5 TiB ([119](119-change-layers-merged-by-key.md)), 0.8 GB more at [a great age](214-an-age-of-a-billion.md); 1.6 to 1.9 cores for a whole database's writes | The default limit of 16 GiB, and room for imaging and the kernel's cache |
| Scans | 54 ns a row for `revenue_by_week`, without kept totals | 90 days are about 0.8 TB of Parquet |
| The bucket's present | 19% after `checkpoint --compact` | 2.3 TB. 114,000 stripes of tables have two objects each ([136](136-a-sweep-lists-what-has-grown-old.md)) |
| History | The bucket grew by 20 MB a second, 8 of them changes | 1.7 TB a day, and the changes again once they are merged |
| Objects written | 1,000 Puffin files and 15 objects of cuts a minute, at 100 GB; the pace is fixed ([135](135-iceberg-is-derived-from-the-cuts.md)) | With six rounds a minute on each shard, 20 a second. An export takes a minute for 75 GB, and is served until the next ends |
| `import` | Ingest at 130 MB/s | 26 hours |
| `restore`, `backup` | [215](215-verify-and-restore-in-pieces.md) | 230,000 objects, three requests of 3.5 s each, 256 at once: 2.6 hours, at 250 MB/s |
| `verify` | One stream made 260,000 rows a second | 49 billion rows in 16 streams: 3.3 hours |

A sparse table of 12 TB was split from 4 to 8 shards in 82 s under 800 scattered updates a second, with a p99 of 35 ms. On eight shards, [191](191-twelve-sparse-terabytes-on-eight-shards.md) found 0.8 GB in a pageserver and no table held back. That table was not imaged.
