# What images cost, and how finely they are fetched

**The problem.** A cold page must not wait for a whole file, at 2 to 5 s a request. And images are Iceberg files, of which Kestrel may
have 100 new ones a minute, cuts included.

**The unit of fetching.** These were judged by argument.

| Option | Against |
|---|---|
| A stripe | 64 MB rebuilt for one page |
| A row group, found through the skeleton's index | Two requests, one after the other |
| **A row group of 2,048 pages, whose ranges are in the manifest** | Four entries in the manifest for each stripe, with their keys. A scan waits at each part, so it needs read-ahead |

Each part is a layer like any other once it is rebuilt, so no other code learned of Parquet. Its local file carries its own index: a
checksum of it in the manifest would have made durable data depend on a compressor giving the same bytes for ever.

**The pace** is six stripes for each cut, counted among the files by which cuts are spaced. The credit alone would have allowed about
120 a minute at Kestrel's peak.

**Measured** with `make bench-images`: a development build, one run each, the store at 2 to 5 s. Other work kept the load average above
100 on 32 cores, so neither run reached its rate of 5,000, and none of this was seen at 40,000.

| | Retention 24 h | Retention 60 s |
|---|---|---|
| Bookings; writes a second; seconds | 5 million; 2,984; 420 | 10 million; 4,473; 480 |
| Most new Iceberg files in a minute | 81 | 88 |
| Live data files | 19 to 31 | 27 to 35 |
| Deleted rows | up to 537,000, before hollow files were merged | 39,000 to 359,000, up and down |
| Iceberg metadata written a minute | 74 to 107 KB | 54 to 132 KB |
| Uploaded for each byte of log | 1.6, of which the lake 0.4 | 4.2, of which the lake 2.2 |
| A cold page, with no delay at the store | 212 ms (170 to 299) | 205 ms (164 to 236) |
| A cold page at 2 to 5 s | 4.6 s (3.7 to 5.1) | 4.1 s (3.2 to 5.0) |
| After compacting: Parquet and skeletons, against the heap | 134 + 2.8 MiB, 632 MiB | 262 + 4.5 MiB, 1.2 GiB |
| Indexes, against PostgreSQL's | 196 MiB, 434 MiB, before they were packed | 97 MiB, 766 MiB |
| The newest state, against PostgreSQL's size | 32% | 18% |
| With its history | 213% | 18% |

Cancellations fall on every stripe, so a short retention has the whole table imaged over and over, as fast as the pace allows. With a long one
the bucket is mostly history: the log, change layers, and each image that was replaced.

**What we did not expect.** The two pageservers reached 9.4 GB together in the second run. Much of that was freed memory, which glibc keeps for
each thread that once held a stripe. After loading and compacting 4 million bookings they had 1,613 and 1,411 MB, and 733 and 608 MB when
buffers above 1 MB were returned to the system, as they now are. The long run was not repeated with that.
