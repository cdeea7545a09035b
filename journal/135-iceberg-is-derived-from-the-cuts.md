# Iceberg is derived from the cuts

**Problem.** A cut wrote a Puffin file for each data file that had lost a row, since DuckDB misreads shared ones ([W1](bug-W1-duckdb-applies-the-wrong-vector.md)).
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
