# 250 GB of real rows on separate machines

## The questions, written before the runs

1. Does Kestrel's job cost more at 250 GB than at 3, in p99, freshness and the queries' CPU, and do a failover and a split work at that size?
2. What bounds a load when each shard has its own cores and link: the primary, the log's fan-out, the publisher, images or the store?

One machine cannot answer either. The pages take 140 GB on the pageservers, and the store is sent three times that, where the 32-core machine has 70 GB of disk for everything.
A borrowed machine has at most 8 cores and 32 GiB of disk. So the disks set the count: ten shards of one replica, ten more for the split, and 24 one-core machines for the store's volumes.

## How the rows were made

| Way | Verdict |
|---|---|
| `bench --load-only` | Its sorts take 100 GB, and the primary had 25. Even the key's alone takes 29 |
| `--index-first` | An *estimated* 500 GB of log, which these links carry in over an hour |
| Partitions, each indexed while it is cached | Not tried. It is another schema, and would prove nothing of one large table |
| Shards that write made-up images | Not built. It would pass by ingest, the publisher and imaging, where the bugs turned out to be |
| **[Finished heap and index pages, written into the log](../bench/size/README.md)** | Chosen. 135 GB of log. At 4 and 6 million rows, `amcheck` passed the heap and the indexes |

**So this was no load through `COPY`**, and says nothing of the primary's part in one. Both sizes were made this way.

## Method

Release builds without LTO of `c136b15c` with journals [394](394-a-load-is-published-by-a-task-for-each-shard.md) and [395](395-a-shard-is-sent-its-share-of-the-log.md), and on the first shard [396](396-a-round-reads-the-log-three-times-abreast.md). PostgreSQL 15.
Eighteen VMs of 8 cores about 2 ms apart, ten of 4 for the split, and 24 of one core for SeaweedFS. The primary's cache was 4 GB, the retention 2 minutes, and the store at 2 to 5 s during the job.
**Traffic went through tunnels of 30 to 280 MB a second, and hosts stole up to 4.5 of a VM's 8 cores, changing by the minute.** These are single runs, the large one first, on the same machines.

**The first ten pageservers had their directories in memory**, at both sizes. These VMs' file system claims 252 GB of which 25 are free, so a pageserver took half of that whatever `--pageserver-disk` said, and its 14.5 GB did not fit.
The kernel's cache would have held them too. No miss here waited for a disk.

## Results

`tidemark bench --rate 5000 --time 120s`, with 2,000 writers and 300 analysts, after a short run that warmed the caches. Times are in ms.

| | 3 GB | 251 GB | Ratio |
|---|--:|--:|--:|
| Million bookings | 17.5 | 1,450 | 83 |
| Writes, p50 | 13.2 | 11.4 | 0.86 |
| Writes, p99 | 83 | 64 | 0.77 |
| Lookups, p99 | 38 | 26 | 0.69 |
| The wait for freshness, p50 | 53 | 63 | 1.18 |
| Its p99 | 125 | 214 | **1.70** |
| The query node's cores | 0.66 | 0.79 | 1.20 |
| Its memory, GB | 2.1 | 7.5 | |
| The scans' worst p95 | 133 | 227 | 1.7 |
| The pageservers' cores | 2.9 | 4.9 | 1.7 |
| Cores stolen from the leader; from the worst shard | 0.5; 1.8 | 0.15; 2.9 | |

**Growth by at most a half holds for the writes and the queries' CPU, and is missed for the p99 of freshness.** That was not traced. A step waits for the slowest shard, whose host stole more, and the pageservers did more work.
That writes were quicker at size is the hosts' doing. The limit of 25 ms was missed at both sizes, as it always has been on such machines.

A further run had the leader killed, and then a split from 10 shards to 20.

| | 3 GB, 120 s | 251 GB, 200 s |
|---|--:|--:|
| No commit for | 1.9 s | 2 to 3 s |
| Writes a second afterwards, of 5,000 | **1,370** | **1,850** |
| Cores stolen from the successor | 4.5 | 3.3 |
| The new shards serve after; the command ends after | 149 s; 207 s | 232 s; 298 s |

**Neither size came back to its rate**, so the failover's p99 is a backlog of one or two minutes, and cannot be compared. At 251 GB the successor fetched only 75 pages a second.
All its 32 turns were held by transactions that waited for their client's next statement, through the other machine's gateway, on a host that stole half of it. The splits outlasted the job.

## What was checked at 251 GB

No answer was wrong, but **not every check was run**.

| | |
|---|---|
| Done | In the steady run: 299,861 acknowledged bookings, 881 probes, 39 audits, and the three small tables' sums in both views. In the other: its probes and audits. After the split: an audit without totals, and sums of 24 ranges of ids in both views, with 1.8 million rows and every new one. Each image was compared with the lake as it was made |
| Done, but read from the process's memory | That the run with faults lost no acknowledged booking. It had to be ended before it printed its report |
| Not done | The row store's count and sums of all bookings, the sampled scans, and `verify`. The primary read 220 MB a second, which is 12 minutes for each pass. Sampled `demand_now` was given up too, and `amcheck` was not run at this size |

At 3 GB the run with faults had every check.

## What bound the load

It took 37 minutes from the first page to the last, with two restarts and four minutes in which nobody noticed one. The rates are MB of log a second.

| Bound | Rate | Then |
|---|--:|---|
| Each shard read the whole log | 35 to 50 | Journal 395 |
| The uploader read its own runs back, quadratically | Nearly 0 | [B360](bugs/B360-a-long-statement-was-read-back-for-each-run.md) |
| The window for bulk writers | 35 | **Not mended.** It holds 60 ms of the rate, and the way through these links took about 110, so it stayed at its least, 4 MB. The page writer waits only once in 4,096 pages |
| The archive's one reader | 63 | Journal 396. Until then the writers were slowed by hand, to keep the safekeepers' disks from filling |
| A safekeeper on a stolen host, while another was catching up | 45 | It was stopped. One that catches up fetched 20 to 75 MB a second, and never came level under the load |
| The slowest shard, on a stolen host | 87 | |

## What else broke

- **A slow table's position expired** between two publishers, so all its rows were written anew: [B361](bugs/B361-a-slow-tables-position-expired.md).
- **The leader gave way twice with no fault**, saying that no gateway reached it (B362, open). Both times the quorum was slow behind the page writer's log. *Guess:* a gateway's probe waits at the gate behind that log. A paced writer may never get so far ahead.
- **A query node that starts under the job drowns** (B363, open). Each scan that came before its total was made scanned for itself: after 100 s, 174 were waiting, for up to 90 s. With those ended and each run twice by itself, they took 0.1 to 0.3 s.
  `audit` without totals took 5 to 14 s. [Journal 306](306-totals-in-the-bucket-not-built.md) has the remedy.
- **SeaweedFS 4.18 stopped listing new objects** once `pages/0/staged/` had 1,139 delete markers. The uploader then took its own writes for lost, and began again. Removing the markers ended that, and the kit now does.
  `usage` still saw too little, so **the bucket's share is not known**. Early in the load, with under 1,000 markers, it was 92% at 47 GB.
- During the split, several pageservers said that a request to the store had waited 30 to 100 s. That was not traced, and may be the delaying proxy's doing.
- The query node's spilled tails filled its disk during the load, beside a cache of 20 GB on 25.
- `bench` could not end, since one sampled answer was being read a page at a time. It now leaves that for a later sample.

A pageserver's process stayed under 3.6 GB throughout, and the publisher under 1.8. Vacuum was not exercised: the pages were frozen from the start.
