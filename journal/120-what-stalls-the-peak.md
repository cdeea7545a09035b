# What stalls the peak

## The problem, and the method

With everything on a disk, 40,000 writes a second had a p99 of 219 ms to 4 s, and freshness and the short queries missed their limits too. Journal 111 had only guesses.
`scripts/trace-peak` prints, under each second of `tidemark bench`: who ran, who waited for a core, who slept in the kernel and where, the disk's traffic, and the nodes' counters.
It costs up to half a core. All runs below had it, a build without link-time optimisation, 2,000 connections, 300 analysts and the store at 2 to 5 s.

**Machines of 32 cores differ by a factor of two.** Backends took 7 cores for 40,000 writes on the *fast* one, and 10 to 12 on a *slow* one with no steal, which was 91% busy. A third lost 8 to 12 cores to its host, and made 21,000.
Figures are from the fast one unless marked.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| Bulk writes ahead of the safekeepers' syncs | 1.5 GB written in each of two seconds, the engines asleep in writeback, 23,000 writes a second, a p99 of 1.85 s, and ten seconds to recover. *Inferred:* most of it was the kernel writing the primary's unsynced cache and log | `node::disk`. Caches are written behind, a piece at a time. While the cores are divided, a node writes one piece at a time and rests four times as long as it took |
| Backends ended whenever sessions moved | 100 to 320 opened a second on the slow machine. A worker kept no more backends than sessions, and those on the background's cores lose their sessions after each burst | A move ends none. On a divided machine an idle one stays for five minutes |
| The load's own forks and threads | Lateness of 10 to 33 ms every 12 s or so, as it started a row store for its checks | That is `tidemark rows-at` now. Each writers' thread has one core, and the load's other threads keep off those. **This mends the measurement, and is no gain** |
| Safekeepers deleted segments and zeroed new ones | 1 to 3 GB discarded every 30 s, with a p99 of 60 to 200 ms then | While divided, up to 96 spares, where there were 16. Their other threads, which took two cores to trim, keep to the background's |
| Query threads gave back their stacks whenever idle | Three quarters of the machine's page faults, in `poll` | Up to 4 MB of stack is kept, by the node's memory limit |
| Autovacuum, and backends that had not joined a worker, ran anywhere | By reading | They keep off the commit path's and the applications' cores |
| The log was read for each group of commits | By reading | While divided, a pageserver pauses 3 ms after a small read |

**Freshness and the short queries miss because the writers stall.** A backlog sends sessions to the workers on the background's cores. Each backend is a scheduling group of its own, so together they outweigh a pageserver.
Its threads then waited for 10 to 30 cores and ran on 4, and it fell up to 170 MB behind (slow machine). In the overloaded third machine, a window with no such workers had a queries' p95 of 361 ms, and most with them had 1 to 3 s.

## What each gains

| Change | Its own measure, before and after |
|---|---|
| Paced and early writing | The most written in a second: 1,564 MB, then under 600. The worst second's p99 in the first 90: 1,870 ms, then 394, under a steal of 6 cores |
| Backends stay | Opened in a stalled second: 50 to 130, then mostly none, and 64 at worst |
| The load's checks apart | Seconds of the first 60 with a lateness over 8 ms, the first aside: 5, then none |
| Stacks stay | Page faults a second: 250,000 to 300,000, then 70,000 to 150,000 |
| The paced read, and the placing | Not told from the noise in windows of 7 s |
| More spares | Not measured alone |

## Together

Single runs that did not alternate, with 20 million bookings just loaded and everything on one disk. **None shows the writers' limit kept, and none lasted ten minutes.**

| | Before, with switches taking turns | Paced writing, and backends that survive a move | All |
|---|--:|--:|--:|
| Seconds looked at | 86 | 220 | 379 |
| The median second's p99, ms | 21.5 | 18.5 | 12.8 |
| The worst second's | 1,870 | 394 | 388 |
| Seconds with a p99 over 25 ms | 49% | 35% | 15% |
| The slowest freshness probe, ms | 1,289 | 815 | 1,205 |
| Steal, cores | 0.7 | 0.4 | 0.2 |

The last made 39,985 writes a second with no error or wrong answer, and the queries' p95 was 150 ms in the median second and over 1 s in 14.
It had then taken 40 GB. The disk filled during its final checks, so those did not end, and there is no p99 of the whole run.

## In turns

`dedc42e` and these changes took turns, three runs each, on a fresh 32-core machine, without the trace or link-time optimisation. The newer build also has the other changes made since `dedc42e`, and its load generator drove both.
`up --postgres 15 --store-latency 2s..5s`, then `bench --oltp URL --olap URL --bookings 8000000 --time 45s`. That is smaller than the job, and compares with the row store only at the end. Times are in ms.

| | `dedc42e` | Now | Limit |
|---|--:|--:|--:|
| Writes a second | 39,976 · 40,024 · 39,951 | 39,985 · 39,998 · 40,008 | |
| Writes, p50 | 22 · 20 · 166 | 13 · 19 · 14 | |
| Writes, p99 | 520 · 588 · 579 | 119 · 108 · 173 | 25 |
| The worst p95 of the short queries | 4,153 · 1,574 · 2,084 | 291 · 1,301 · 1,449 | 1,000 |
| The wait for freshness, p50 | 652 · 445 · 456 | 64 · 140 · 69 | 100 |
| The wait for freshness, p99 | 4,686 · 1,783 · 2,103 | 341 · 1,374 · 1,613 | 1,000 |
| Errors | 16 · 0 · 0 | 0 · 0 · 0 | 0 |
| Steal, cores | 1.2 · 0.9 · 2.8 | 0.7 · 2.1 · 0.5 | |

No answer was wrong. In so short a run the first two seconds set the newer build's p99, but most later seconds were over 25 ms too.

## Tried, with no gain

Windows of 7 s that took turns in one run, with only the safekeepers on the disk and 8 million bookings. Without any switch, a window's median second had a p99 of 10 to 15 ms.

| | The median second's p99, ms |
|---|--:|
| No sessions on the background's cores | 16 |
| 8 cores for the background and 17 for transactions | 11 |
| One group of commits at a time, for three | 24, under a steal of 0.8 |
| `SCHED_BATCH` for the workers | 33, under a steal of 0.9 |
| Sessions move at a margin of 8, for 3 | 16 |
| All of those but the second, and the paced read | 9, and half a core less in the gateway and the backends. One window |

## Wrong guesses

Direct reclaim and compaction: their counters stood still. Page fetches: under 100 a second, and 0.1 s of waiting in all, while the pageservers kept up. The first second is slow, but is a 600th of the run.

## For whoever goes on

1. **A pageserver at its bound stops ingest.** With `--pageserver-disk 8GiB` that began after 220 s, queries failed from 280 s, and the run was given up at 370. With some 2 GB unpublished, eviction begins only when the disk is full, and each one waits for the slow store. It should evict ahead. That cause is by reading.
2. The virtual disk itself stops flushing for 100 to 200 ms now and then, often after discards. All three safekeepers share it. Fewer bytes would help: 17 MB of log a second becomes about 220 written.
3. About once a minute, all backends sleep for 100 ms in `shmem_get_folio`. *Guess:* `hugepages.c` moves a region that they all have mapped.
4. A steal of one core already gives a p99 of 25 to 30 ms, and the slow machine has no room at all. Only less CPU helps there. The gateway takes 80 µs a write, two thirds of it in the kernel's TCP and switching. In a pageserver, `Ledger::replay` and its decoding take 0.4 cores.
5. Replies that wait only for the commits that they could have seen were not begun. Nor was the loading made faster: it takes 59 s.
