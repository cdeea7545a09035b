# Real rows at three sizes

## The question, written before the runs

Does Kestrel's job cost more at 50 GB than at 3, with the store at 2 to 5 s? All runs on the 32-core machine had 4 GB of rows or less, which the primary's cache holds.
A cluster of 50 GB needs about 100 GB of disk, and that machine has 14 to spare. So this takes separate machines: one for each node, since each has a disk of 32 GiB, and one replica of each of four shards.
A thin table of hundreds of gigabytes, and thousands of rounds on a sparse one, should outgrow those 14 GB too, and get a machine each.

## Method

Release builds of 5f178e56 with PostgreSQL 15, by `tidemark deploy`, on twelve VMs about 2 ms apart, with 4 GiB a core. Two primaries with their gateways, the query node and the client had 8 cores each, four pageservers 6, the store 4 and three safekeepers 2.
The options were `--primary-cache 4GB --retention 2m`. Each database was loaded and compacted with a quick store, and then ran `tidemark bench --rate 5000 --time 240s`, with all 2,000 writers and 300 analysts and the store at 2 to 5 s.

These are single runs on poor machines. Traffic went through tunnels, and **hosts stole up to 2.5 of the leader's 8 cores, and more at 49 GB (about 1.4) than at 2.6 (0.3)**. The smallest and the largest shared their machines. For want of time 12 GB had twelve others,
and in its second run the query node lost 3 cores to its host.

## Results

| Real rows; times in ms | 2.6 GB | 11.8 GB | 49.3 GB |
|---|--:|--:|--:|
| Million bookings | 15 | 68 | 284 |
| Writers' p50 | 6.9 | 7.2 · 6.2 | 15.2 |
| Writers' p99 | 55 | 608 · 38 | **3,162** |
| The median second's p99, in seconds 31 to 160 | 34 | 36 · 26 | 80 · 41 |
| The wait for freshness, p50 | 21 | 24 · 55 | 26 · 19 |
| Its p99 | 72 | 1,429 · 872 | **312** |
| CPU of `demand_now` | 5.6 ± 1.1 | 13.7 | **9.5** |
| `audit`, p50 | 45 | 116 · 222 | **3,029** |
| The query node's cores | 0.5 | 1.0 | 4.3 |
| The leader is killed, twice: the longest time without a commit, s | 1.6 | 1.8 | 1.4 |
| The worst second's p99 after the first kill | 2,150 | about 4,200 | **8,249** |
| Writes a second, flat out for 45 s | 15,028 | 14,844 | 14,822 |

a · b are a first run and a second. At 49 GB the kills came after second 160 of the second. `demand_now` ran 900 times on the last minute that was written, after the writers had stopped, and every answer equalled the primary's. At 2.6 GB its counter had whole seconds only.

No answer was wrong. Each run checked every acknowledged booking, the freshness probes, the audits, both views' sums, and 10 to 34 sampled answers against the row store.
The kills cost 186 to 245 sessions an error in each run. The only other error was at 49 GB: one sample went unchecked, since the client's disk was full.

**Growth by at most a half holds for the time without a commit and for the median freshness. It is missed for both p99s and for the query's CPU.** The rate flat out is that of these machines at any size, with a p99 of about 200 ms, so it says little about 40,000.

## What grew, and why

- **A primary that lacks its pages falls behind.** The load leaves no index in a cache of 4 GB. At 49 GB the first run fetched 58,000 pages in 21 s, one to a request at 4 to 7 ms, made under 3,100 commits a second for 6 s, and was level after 17. Those seconds are the run's p99.
  Fetches then fell to 190 a second. A failover repeats it: the waiting primary held 80,000 of the 205,000 pages that the leader named, and was under the rate for 22 s.
  At 12 and 49 GB it was still behind at the second kill, 35 s later, and level 19 and 20 s after that. At 2.6 GB it took 13 and 9 s. The first successor is behind the far gateway, which passes on about half as much.
- **Scans outgrow their totals.** See [233](233-kept-totals-end-near-20-gb.md).
- **Freshness has spikes when a pageserver images a burst of stripes.** At 12 GB all seconds with a wait over 300 ms fell into four groups. Three met the first pageserver's three bursts of CPU, from 0.5 cores to about 2. In the two that were looked at, 11 and 14 stripes had just been imaged, and differences took five times as long.
  What they waited for is **not traced**. The same bursts cost much less at 49 GB, on other machines, and the short retention makes images for age after a minute. So it may not be size at all.
- **`demand_now` was not profiled.** *Guess:* planning, over 480 files for 30.

## Wrong guesses, and what to know before the next run

- The bucket takes 20% of the database once compacted, but 109% straight after a plain load. So the larger two were loaded by `schema.sql`'s statements in slices of 20 million rows, with `VACUUM` and `checkpoint --compact` after each. 49 GB took 35 minutes.
- Its pages take 54% on the pageservers, and 62% after four minutes of the job.
- The bench's own checks scan the table through the pageservers: at 49 GB, 1 to 3 minutes before a run and 7 after it.
- `bench --oltp URL` was to spare some of that, but has no TLS, so it cannot reach a deployed cluster (B126, open). `bench --dir` can.
- Next: have the successor hold all of the leader's pages in use, and find why it had two fifths. Then repeat on machines whose hosts steal nothing, at the default retention.
