# Redo in Rust, and page images for the rarer indexes

## The problem

A pageserver must build any page at any position, from a log that PostgreSQL replays only whole, in
order, against shared buffers. Kestrel's peak is about 16 MB of log a second, and a page should reach
the primary within a millisecond.

## Options

| Option | For | Against |
|---|---|---|
| PostgreSQL's own redo in a helper process, as Neon does | Every record type at once | Needs a patched PostgreSQL, a sandbox, and a round trip for each page. Not built |
| Images for everything | Almost no code | Each small update would log a page or more, where a transaction now logs about 400 bytes |
| Native redo for everything | The least log | Five more index types, which Kestrel does not use, to port for each major version |
| **Native for heap, B-tree, sequences, the visibility map and generic records; images for the rest** | The hot path is small and native. The setting that logs the images is also an oracle for the native part | In the prototype, images multiplied the log of GIN, GiST and hash by 12 to 20, and of BRIN by 1.3 |

A change is a typed value in postcard, not the whole record: an update's tuple is not stored a second time
under the old page, and headers are gone. Images stay compressed until a page is asked for.

## Measurements

200,000 pgbench transactions on PostgreSQL 15.20 without full-page writes: 88 MB, 1.25 million records.
One core, release build, three runs, on a busy machine (load 47 on 32 cores).

| | MB/s | Million records/s |
|---|---|---|
| Framing and checksums alone | 938 to 1,031 | 13 to 15 |
| With parsing and splitting | 311 to 341 | 4.4 to 4.8 |

The 1.15 million changes took 33 MB, 28 bytes each.

## How we know that it is right

PostgreSQL's own masks are too generous for a page that a live primary will read: they hide all twelve
of a tuple's transaction flags, the all-visible flag, every LSN, and GiST's NSN. And no image shows an
implied change to the visibility map. So the test masks less, and has a second oracle: the files of a stock
server that replayed the same log, which natively redone pages must equal but for free space and padding.

Of 16 faults put into redo by hand, the test caught 15. The last drops the clearing of the frozen bit by
`LOCK_UPDATED`. We found no way to make PostgreSQL log that: the snapshot that follows the update chain
keeps the page from being all-visible.

Two faults were put into the eviction rule, and the cluster's test failed on both. With no wait at all,
a cursor gave a wrong answer within seconds. Waiting only for transactions that have an id, the session
that builds indexes concurrently stopped making progress.

PostgreSQL's regression suite was run once, with 4 MB of shared buffers and a 1 MB cache. Of the 215 tests
that a stock server passed, 208 passed, and the other 7 use features that Tidemark refuses (tablespaces,
subscriptions, writing server files). After a failover, `pg_amcheck` found nothing in what it left.

## What we had not expected

- **`CREATE DATABASE` with its default strategy gave wrong answers.** It logs each page without the gap
  between its line pointers and its items, and BRIN keeps its range map in that gap. With the map gone,
  updates pass the old summaries by, and a growing map later points to them again: a search found 0 rows
  of 100. Stock 15.20 does the same after a crash, but for us an eviction is enough. The bytes are not in
  the log, so the shim now always copies by file. The cost is two checkpoints for each new database.
- **An image is not always taken under a lock.** Hash vacuum names the bucket's first page while it holds
  only a pin. Taking every image as the truth, as the prototype did, could lose a concurrent insert. This
  was found by reading, and has not been seen to happen.
- **One record can clear two heap pages' bits in one page of the map.** Layers are keyed by page and
  position, so the two must be one change.
- Counting record types was not enough. The first workload logged every type and still never split a
  posting list together with its page. The test now also counts paths within a type.
