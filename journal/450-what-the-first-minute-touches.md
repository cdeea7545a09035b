# What the first minute touches

## The problem

Of three runs of ten minutes at 40,000 writes a second, one missed the writers' limit, in its first minute on a fresh virtual machine ([journal 381](381-the-peak-within-every-limit.md)). The host stole 0.9 cores then.
The guess was that the host is slow to supply memory that is touched for the first time, and that this shows as steal.

**Half of that is right. One such touch was taken off the transactions' cores. Whether that saves such a run is not shown.**

## A first touch is dear, and is no steal

On a machine whose host takes back memory that has been free for a minute, a loop touched huge pages:

| | Seconds a GB | For one huge page | Cores stolen, of 32 |
|---|--:|--:|--:|
| Memory that was lately in use | 0.08 to 0.3 | | |
| Memory that the host had to supply | 2.4 to 3.3 | 5 ms, and up to 9 | 0.01 to 0.15 |
| A loop that touches nothing, in turn with that | | | 0.01 to 0.18 |

The touching core's own steal rose by 10 ms in 15 s. So steal does not measure first touches, and [journal 382](382-leads-at-the-peak-that-gave-nothing.md) was wrong to clear the cache's growth because steal did not follow it.
Steal also falls after the first minutes in runs that are not a machine's first ([journal 288](288-where-the-time-goes.md)). *Guess:* the host takes that long to make room for a guest that has become busy.

## Who touches what

Ten cores, divided as 32 are, with 6 million bookings and 11,000 writes a second. The other 22 were overloaded. `perf` recorded each allocation of pages on the transactions' and the commits' cores, in one run.

| MB allocated there in 20 s | From the 1st second | From about the 68th |
|---|--:|--:|
| **Huge pages for shared buffers, by the unpinner** | **158** | 42 |
| Page tables | 56 | 17 |
| Backends' own memory | 8 | 81, as some began |
| Backends' writes to files | 15 | 28 |
| Sockets' buffers, which are used again at once | 189 | 205 |

The unpinner made 79 huge pages in the first window, half of them in its first four seconds, and spent 0.31 s in clearing them. Each held one of the transactions' cores for up to 12 ms, and a worker and its backends cannot leave theirs.
Meanwhile it did not advance the horizon of early replies either. At full size this ends once shared buffers are full, which is *estimated* at under a minute into the job.

The leader's thread that writes its cache behind also ran there, for 0.3 s of the second window. A profile showed nothing else of ours that the first window had and the second lacked.
On the background's cores, the waiting primary takes as much new memory as the leader's hot pages, twice: for 5 million bookings, 0.8 GB of pages in the first 30 s.

## The choice

Huge pages are made by a thread of the unpinner's process. It and the writing thread keep to the background's cores while the cores are divided. The test of the division shows that.
**The gain in the p99 is not measured**: the stalls took 0.3% of those cores' time, and a shared machine's noise is more. It should matter where a host is several times slower.

| Not built | Why |
|---|---|
| Move the whole unpinner there | The horizon and the publishing of the log would wait behind scans |
| A worker process for it | It would take one of `max_worker_processes` |
| Touch all shared buffers at the start | A small database would pay 4 GB, and each boot 10 s |
| Drop layers and log from the kernel's cache, so that freed pages are used again | Those are touched on the background's cores. Archiving and imaging would then read from the commits' disk |
| Evict replaced layers of changes early, for [the bytes on disk](337-bytes-written-and-kept.md) | *Estimated* at 4 to 6 of the 21 GB that must go, and each is first read back from the bucket. It takes ten minutes on 32 cores to measure |

## The load had a thread too many

The load rounded its eighth of the cores up, and the cluster rounds it down. On 10 cores, or 20, one thread of the writers was thus bound to a core of the background.
On ten, the load's own lateness had a p99 of 40 ms and the writers' was 216. With that mended they were 2.6 and 59, in single runs, of which only the first was traced. Nothing changes on 32.
