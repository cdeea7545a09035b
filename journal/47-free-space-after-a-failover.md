# Vacuums find the free space again, and why a long soak slows down

## The problem

PostgreSQL does not log its free-space maps, so a boot has none. A vacuum skips pages that are all visible, and so never
learned that they were empty. A queue of 50,000 rows that was emptied and vacuumed took 1.8 MB when it was filled again,
and 3.6 MB if a failover came in between, even with another vacuum.

Apart from that, the cycles of `make soak-eviction` slowed from 10 s to 20 or 35 s, and nobody knew why.

## Options

| Option | Against |
|---|---|
| Log the maps' pages, and fetch them like any other | They are written without a lock on their table, so a page could be logged after its table was dropped or truncated |
| Let pageservers derive the maps | They would have to redo every page that changes |
| A worker that reads all tables after each boot | Terabytes for each failover, and a session in every database, which blocks copying or dropping it |
| **Each vacuum of an inherited table also reads 256 MB of what it skipped** | Nothing is found until the table is vacuumed |

Only tables that change are vacuumed, and only they need a map. The reading is paced and cancelled like the vacuum itself.

## The soak

Ten cycles with and without the change, side by side on a busy machine, once each.

| | First cycle | Tenth, without | Tenth, with |
|---|---|---|---|
| The failover itself | 2.0 s | 2.1 s | 1.7 s |
| One request for pages | 2.2 to 2.4 ms | 2.4 ms | 2.7 ms |
| Pages fetched in the cycle (in brackets, the mean of the last three) | 26,000 to 30,000 | 47,000 (61,000) | 103,000 (91,000) |
| Pages of the table of large values | about 200 | 814 | 336 |
| Pages of `things`, the table with every kind of index | 156 to 171 | 359 | 429 |

Neither failovers nor pageservers get slower. A cycle lasts until every activity has done two rounds, the slowest of them
rebuilds and checks the indexes of `things`, and that table outgrows a cache of 128 pages further with each cycle.

We expected the change to stop that, and it does not. It keeps the table of large values flat, which is vacuumed
every second or two. `things` still grows, probably because each term inserts for a while before its first vacuum. The run with the
change fetched more pages, and one pair of runs cannot say whether that is chance. If that guess is right, only a map
that is there at the boot would end the growth.
