# A loader that commits and freezes as it goes

## The problem

Loading 49 GB with indexes, frozen and imaged, took 35 minutes ([journal 232](232-real-rows-at-three-sizes.md)), which makes about 70 hours for 12 TB. A row cost seven times stock PostgreSQL's CPU.
`tidemark bench` ran `schema.sql`'s `INSERT ... SELECT` in eight transactions that all committed at the end. So nothing could be published or imaged until then, and a failover lost the whole load.

| Where that went, for 8 million rows | Why |
|---|---|
| 61 CPU-seconds in PostgreSQL | Each amount was printed and parsed on its way from `float8` to `numeric`, and each UUID came from OpenSSL |
| 979 MB of WAL | A record for each row |
| Five more readings of the table | For the sailings' sums, three indexes in turn, and the vacuum |

## The choice

The client makes the rows, and sends slices of 50,000 by binary `COPY` on eight connections. Each slice is a transaction, which also lists it in `kestrel_load`.
A slice's rows follow from its number, so a load goes on after a failover or an interruption, and the sailings' sums need no scan. One more session runs `VACUUM (FREEZE)` behind the others. The indexes are built side by side.

| Option | Verdict |
|---|---|
| `COPY FREEZE` | It needs the table to be new in the same transaction: one session, and no row published before the end |
| Indexes in place from the start | `--index-first`. A sort takes 20 to 28 bytes a row for each index, and a small machine has no 100 GB for 250 GB of bookings |
| Shards that write made-up images themselves | Not built. It would prove serving, and nothing about loading |

`import` freezes in the same way, after each piece and once more at the end. Its rows stay text: the digests that check the copy are of lines, and binary forms differ between versions.

## Measured

Release builds without LTO, with the whole cluster on ten cores, a cache of 256 MB and a quick store. Other work shared the disk and the memory's bandwidth. 8 million bookings are 1.37 GB, and each run ends with `checkpoint --compact`.

| | Seconds | CPU-seconds | µs a row |
|---|--:|--:|--:|
| The earlier loader's statements, and a `VACUUM (FREEZE)` | 61 | 348 | 43 |
| This loader, on the same cluster | 38 · 40 | 211 · 215 | 27 |
| With [journal 351](351-a-load-is-imaged-as-it-arrives.md), and the window, zeros and lengths of [352](352-bulk-work-gives-way.md) | 29 | Not counted | |
| The same, on cores that were shared | 55 | 222 | 28 |
| With the rest of 352 | 30 | 200 | 25 |
| `--index-first`, 6 million, with a cache of 2 GB | 49 | 355 | 59 |

So the loader gained the CPU, and imaging beside it gained the time. What 352 gains alone is within the noise. These are not three runs in turn: the machine was then taken by other work, beside which the earlier loader took 148 and 262 s.

That is 46 MB a second on ten cores, against 23 for 49 GB in 35 minutes. **Four times that on 32 cores was not measured.** CPU would allow 220 MB a second there. The serial steps took 6 to 8 s for the rows and 10 for the indexes, which allows about 75 to 85 if more cores do not shorten them.
For 12 TB in 12 hours, a row may cost 20 µs of 32 cores, or all its 25 spread over separate machines. But one primary would have to load 1.6 million rows a second with their indexes, and it loads 0.45 million.

| What is left of the 200 CPU-seconds | |
|---|--:|
| Two pageservers: LZ4 17, copying 9, the kernel 23, mostly for fresh memory | 78 |
| Their workers: decoding for steps and cuts 12, images and digests 32 | 44 |
| PostgreSQL: `COPY` about 10, indexes about 23 | 35 |
| Three safekeepers | 17 |
| Supervisors, store, publisher, query node and gateway | 25 |

No single item is over a tenth. Sending each shard only its own part of the log was not built: reading and filing records was under 5% here, on one shard, and it is the network that it would spare.

| Users' own statements: one session, single runs | Seconds before · after |
|---|--:|
| Text `COPY` of 6 million narrow rows, 390 MB | 7.2 · 7.8, all parsing |
| Two indexes in turn | 7.6 · 6.3 |
| `VACUUM (FREEZE)` | 2.1 · 2.0 |
| `INSERT ... SELECT` | 10.8 · 11.3 |

So those gained nothing that shows. "After" lacks the longer read-ahead and the cache's spare slots. A table of 121 columns cost 230 CPU-seconds for 0.96 GB, and one of compressed TOAST values 309 for 1.6 GB, where `pglz` was over half of the backend's.
