# One publisher, and one head

**The problem.** A cut must show all tables of all shards at one position, in a store that takes 2 to 5 s a
request and can make only one object's write conditional. Kestrel must stay under 100 new files a minute, and
a backlog must not become many small files.

**Who writes the files.**

| Option | For | Against |
|---|---|---|
| Each shard's uploader writes its part, and one assembles | Encoding spreads over machines | A protocol for agreeing on a position and handing over parts, with its own failures; a set of deletion vectors and manifests for each shard |
| One publisher, which is a client of the feed | No new protocol. It stores nothing but the cut's cursor, and any replica can answer it | One thread encodes everything |

We took the second, after guessing that one thread is enough, and then measured it. The first was not built.
Stripe images can still be encoded on their own shards later, since they enter a cut as finished files.

**What is conditional.** A numbered object for each cut, written only if absent, needs no head. But finding the cut
before a position is then a search of a dozen slow requests, and a deposed publisher is stopped only once its
successor has published. With one head that lists the cuts, finding any cut takes at most one more request, and a
claim fences at once.

**The pace.** A changed table costs six objects (data, vectors, two manifests, their list, the metadata), so
Kestrel's three cost 19 with the cut. A fixed interval would break the limit with more shards or tables, so the gap
after a cut is in proportion to the objects that it wrote. The first setting, 84 a minute on average, allowed five cuts
of 20 within one minute; it is now 72.

**Measured**, with the first setting: a release build, 2 million bookings, the store at 2 to 5 s, one run. Other work
kept the load average between 45 and 130 on 32 cores, so Kestrel's mix ran at only 3,000 to 17,000 transactions a
second, reads included.

| | |
|---|---|
| Objects | 186 in 133 s: 84 a minute |
| From a cut's start until it is published | 7 to 10 s, nearly all of it two rounds of requests |
| The transcoder stopped for 134 s | One cut of 19 objects, 9 s after it resumed |
| A backlog of 6.5 million new rows and 0.5 million ended ones, about five minutes of the peak | One cut, 19 s, five Parquet files of 155 MB together. The pageserver grew by 110 MB |
| A cut's own object | 2 to 6 KB, following the number of live files |
| Of all bytes written | Parquet 96%, deletion vectors 3.6%, metadata 0.6% |

**What went wrong.** The publisher asks for a reset of any table whose files Iceberg would misread, and refuses to go
on without one. A table that changed a column and lost its rows in the same cut can never be reset, so publishing
stopped for all tables. The random schema changes found it. The lesson stands: an error that repeats for one table stops
every table, and shows only in the status.

**The cost.** With hundreds of busy tables the limit on files cannot hold, because cuts never come less often than once a
minute: readers keep what is newer in memory.
