# Bulk work runs at full speed alone, and gives way to a crowd

## The problem

A load was slower than it had to be when it was alone, and ruined the commits' p99 when it was not. Pacing by the pageservers' lag ([journal 77](77-pacing-a-bulk-writer.md)) protects only freshness.

## Alone

| Change | Why |
|---|---|
| The window is what the pageservers apply in 60 ms, from 4 to 32 MB | It was 4 MB at any rate. A prototype with a fixed 64 MB and no zero pages loaded four shards in 4.5 s for 6.4, but `latest` would wait for all of that window on a slow pageserver |
| A page of zeros is not written to a slot that already has room on the disk | It was written under the extension lock. A prototype that never wrote one gained 15%, but then a full disk is met when the page has to go somewhere |
| A placeholder's length follows each megabyte | It took a system call for each page, under the same lock |
| The cache keeps its spare slots while a load pins half of it | A load of TOAST values waited 100 µs for each write to the cache. *Guess:* new pages in shared buffers pin as many zeros, so the cache went up and down around its bound, and punched holes that it filled again |
| A long scan keeps an eighth of what it has read on its way, up to 3 MB | It kept 768 KB. Growing with the run keeps short parallel chunks from overshooting |
| A transaction that has logged 256 KB is also paced at its commit | Batches that each ended within 40 ms were never interrupted |

## Beside a crowd

With 1,000 small commits a second or more, `c/courtesy.c` makes index builds, and transactions that have logged 1 MB, rest.

| Option | Verdict |
|---|---|
| A lower priority | A backend can never raise it again, and it would hold lightweight locks while it has no core |
| A fixed share of the time | It has to suit every machine, and wastes an idle one |
| A controller on the commits' latency | Most of that is spent in the gateway and the client, and it has a target that only the user knows |
| **Rest by what the work itself has waited** | Chosen. 16 times its wait for a core, and for its WAL a shared turn of four times what the quorum took for the last 256 KB. Both are near zero on a machine with room |

| The job at 4,000 writes a second on ten cores; each second's p99, in ms | Alone | Beside a load of 8 million bookings |
|---|--:|--:|
| Without this | 8 to 24 | 27 to 623, and it fell behind |
| With it, at a time when the host was busier | 32 to 53 | 28 to 72, and once 225 |

These are single runs. The load took 15 s without it, and had not ended after 34 with it. The wait for freshness reached 881 ms without, and 312 with.

A vacuum does not give way, since it is the remedy for transaction ids that run out. Below 1,000 commits a second nothing does.

## Not built

| | Why |
|---|---|
| Scans that bypass the cache | Builds that run side by side share their pages through it, and the job's hot pages are in shared buffers, which a scan does not displace |
| Claims on pages that are on their way | Three builds of one table fetch it about twice. Once would save 2% of a load's CPU |
