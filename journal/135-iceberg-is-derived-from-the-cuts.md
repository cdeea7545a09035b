# Iceberg is derived from the cuts

**Problem.** A cut wrote a Puffin file for each data file that had lost a row, since DuckDB misreads shared ones ([W1](bugs/W1-duckdb-applies-the-wrong-vector.md)).
Scattered updates touch nearly all files. Independent testing found a table of 1,500 files held back in every cut, and so never imaged.

**Decision.** A cut keeps the rows that have ended in its own object, and our readers need nothing else. All of Iceberg's files are derived from that: the *export*.
While few vectors are owed, each table's writer exports at once, as before. Otherwise cuts write nothing for other engines. One of them is exported beside the cuts, at a pace that
follows the number of vectors, and the catalog serves that one.

**What the list holds.**

| Option | For | Against |
|---|---|---|
| Addresses, as the issue proposed | The publisher reads no index | An address masks only rows that are older than its end, so each needs a position. Every scan searches hours of them. Counts of live rows, by which images and merges are chosen, are unknown. No check that each ended row was there once |
| **Row numbers, by file** | Readers, images, merges and that check stay as they were | The publisher reads the index of each file that loses a row: at most one for each row, and from its disk once it is warm |

**What is older for other engines.**

| Option | For | Against |
|---|---|---|
| The large table alone | Small tables stay fresh | Kestrel's transactions write small tables too, so those would show half a transaction, or have to be tracked across restarts, renames and partitions |
| **The whole catalog** | It is a cut like any other, so every rule of the catalog holds unchanged | An unrelated small table is as old as the large one |

**Who writes the export.** In the table's own job it would hold the table back again, only less often. So it is a task of its own on a published cut, and later writers
take over its vectors. That is safe because a file's deleted rows only grow.

**Our readers do not fetch those Puffin files.** After an export a query node would have to fetch one for each data file before it could move to the next cut. So an export also writes its vectors
side by side into a few `.vectors` objects.

**A listing is edited.** A group of 1,024 files used to be listed anew if one lost a row. Now a cut writes the difference, and the whole again after 16 edits or with new vectors.
The difference is taken when the cut is written, against the published cut. Taking it in the table's writer looked simpler, but a slow writer may build on edits that have been swept meanwhile.

## Measured

`bench-size sparse=100GBx1000 --seconds 180 -- --safekeepers 1`: 1,490 files of 1,000 rows, 800 scattered updates a second, a store of 2 to 5 s. Development builds, one run each, at a load of 90 to 140.
**The second run was stopped as its writes ended**, before its own report and checks, so its figures are counted from the bucket.

| Sparse, 100 GB | Before | After |
|---|--:|--:|
| Cuts a minute | 0.7 | 6 |
| Objects a minute that our own readers need | 1,106 | about 15 |
| Puffin files a minute | 1,105 | about 1,000 |
| Seconds between snapshots for other engines | 90 | 76 |
| kB of a cut's object | 105 | 32, or 202 when it lists all in full |

So the store gets no fewer requests at this size: the old cuts had slowed down to the same rate. The gain is that nothing of ours waits for them, and that the rate no longer grows with the table.
The edits' own gain is the last row. The baseline's gauge showed no table held back, since only two cuts were published in its three minutes.

The script that had found the problem, with 1,500 stripes, now passes: held back in 0 of 70 samples where it was 70, with 19 cuts and 72 images.

**Under faults,** once and by hand: 160 stripes, 500 scattered updates a second for 200 s, a retention of 20 s, and the publisher killed eight times. 437 images entered, and sweeps deleted 8,416 objects.
All 75 reads by DuckDB and 185 by the analytic endpoint gave a state that had been committed, and neither went back. A lost `.vectors` object, or a Puffin file that has a copy in one, has no test yet.

## Wrong guesses

- The test first used a retention of 2 s to get sweeps. Images then cleared the ended rows, so few vectors were owed, and the cuts exported by themselves. It now sweeps by `Kept`.
- A fresh vector was to be prefetched by its stamp. It has the stamp of its snapshot, which is older than the cuts that take it over.

## Left

- **Each shard writing its part** is not built. One publisher reads all changes and writes all new rows.
- Nothing was run at 1 or 12 TB. Imaging a sparse stripe takes 0.4 s, so 12 TB would load for 20 hours. Each cut still goes through all files in memory, and a file of scattered rows has an entry for each stripe.
- A publisher that starts with an empty disk fetches the index of each file that loses a row, 256 at a time, and its table is held back meanwhile.
- Tables that share no transaction with the large one could be served from the newest cut.
- `ADD COLUMN` with a default still writes the table anew.
