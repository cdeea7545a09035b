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
