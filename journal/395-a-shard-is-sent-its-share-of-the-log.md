# A shard is sent its share of the log

## The problem

Each pageserver read the whole log. On one machine that costs nothing that shows ([journal 350](350-a-loader-that-commits-and-freezes.md)). On [separate machines](393-250-gb-on-separate-machines.md) with ten shards,
a load ran at 50 MB of log a second while no machine used half of its cores. A bare TCP transfer between two of them made 50 to 70 MB a second across zones, and 130 to 220 within one, whatever the size of the request.
So the slowest shard's link set the pace, for bytes of which it kept a tenth. At 12 TB the same fan-out is an estimated 11 hours of three links of 10 Gbit/s.

**Wrong guess:** that the reader's one request of 1 MB at a time was the limit. Requests of 16 MB gained 10 to 30% on the bare link.

## The options

Every shard keeps the whole ledger: each record's end, checksum, transaction and extensions. So no record can be left out, only what is in it.

| | Verdict |
|---|---|
| The safekeeper splits records, and sends changes | Not built. It would have to know what each record means, and ingest would have a second input to keep right |
| Shards pass the log on to each other | Not built. Each link still carries all of it, and a slow shard holds up others |
| Read from all three safekeepers in turn | Not built. Three times at best, and their links bind next |
| A stream of shortened records | Not built. PostgreSQL's checksums would no longer hold, and positions would need a framing of their own |
| **Zeros in place of other shards' page images and heap data, and LZ4 over all** | Chosen. The reader unpacks a log of the same length, and the scanner and ingest are unchanged |

A CRC is linear, so the last four bytes of each blanked span can be chosen to leave the record's checksum as it was. What is left is thus still checked from PostgreSQL to the shard, and journals and fingerprints are those of the real log.
The price is that a blanked record cannot be told from a real one. So only ingest asks for a share, with the count of shards that it had when its life began, and a replica never gains stripes in one life.
The test of redo blanks every record of every workload, for each of its pages, on 15 and 18, and requires the same changes, effects and sum.

A reader asks for its share only after a chunk of 64 KB or more, so small transactions pay nothing. The call is version 4 of the safekeepers' protocol. After any failure the next call is the old one.
B-tree records are sent whole, so indexes that are filled row by row gain only LZ4.

## Asking all three

A reader asked the other safekeepers after 20 ms of silence. A megabyte took 17 on the slow links, so it often got each chunk three times, which made the links slower still: the first shard took 15.6 GB for about 11 GB of log.
In bulk it now waits four times as long as the last chunk took, up to 200 ms.

## Measured

Single runs, on two sets of borrowed machines whose links and cores differ, with all of this, [journal 394](394-a-load-is-published-by-a-task-for-each-shard.md), and less pacing in the writer. So the rates do not show its own gain. The bytes do.

| MB a second | Before | After |
|---|--:|--:|
| The load's log | 35 to 50 | 90 to 135 |
| All that a pageserver received, for each byte of log | 1.1 to 1.3 | 0.12 to 0.22, with what it read back from the store |
| The three safekeepers' cores, for each 100 MB of log a second | 3.7 | 4.8 |

The cost is the safekeepers' CPU: each scans a chunk again, sums what it blanks, and compresses, once for each shard. That grows with the shards as sending did. Parsing a chunk once for all readers is the next step.
