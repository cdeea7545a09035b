# Each busy worker of the gateway has a core, and its backends join it there

## The problem

A write made ten context switches, and waking a process on another core takes 25 µs where on one's own it takes 3. With a third
of the machine idle, the threads that every commit needs waited to run for as long as they ran.

## Where the pool lives

Both ways are in `89e1b15`, behind a switch. The runs are those of [journal 82](82-replies-wait-in-the-gateway.md), with replies held in the gateway.

| Thousands a second | Acknowledgements late by | 8 unbound workers | **26 bound ones, with their backends** |
|---|---|--:|--:|
| Kestrel's mix | 0 ms | 39.5 · 39.6 · 37.8 | 54.2 · 54.3 · 53.3 |
| | 1 ms | 41.3 · 39.6 · 38.8 | 55.9 · 52.7 · 52.7 |
| | 2 ms | 39.2 · 39.6 · 39.0 | 54.3 · 53.7 · 48.9 |
| Stepwise bookings | 0 ms | 17.6 · 17.2 · 17.3 | 25.8 · 24.4 · 25.6 |
| | 1 ms | 15.8 · 17.2 · 15.8 | 24.3 · 24.4 · 24.2 |
| | 2 ms | 17.3 · 16.8 · 16.1 | 22.9 · 19.5 · 20.0 |
| Point reads | 0 ms | 107 · 117 · 114 | 237 · 246 · 260 |

With the workers bound and the backends free, the mix made 43.2 · 43.2 · 43.9. On separate VMs, a gateway beside the leader passed on
[twice as much](runs-of-the-benchmarks.md#on-separate-machines) as one on another machine.

A gateway binds only if it shares a machine with a primary, has at least 8 cores, and is not under a quota of time. It leaves 3 cores
in 16 alone. A worker keeps to its core only while it passes on 200 requests a second. A backend decides for itself, after each 10 ms of
its own CPU time: it joins if it has answered ten requests in that time, and leaves if not. So a long statement is off the core after 20 ms at
most, no request pays a system call for it, and parallel workers were never on it.

## Binding alone made nothing better

Closed loop, 2,000 connections, 3 million bookings, single runs of 6 to 8 s, in thousands of writes a second. These chose the way; the table above judges it.

| | Writes | Backends waiting for a buffer's lock |
|---|--:|--:|
| As before, but with frames | 19.8 | |
| Replies held, 4 unbound workers | 26.1 | |
| 20 bound workers; the gateway and the backends weigh the same with the scheduler | 23.2 · 22.9 | 24 |
| The same, and a backend outweighs the gateway | 37.8 · 34.8 | 6 |
| Equal weights, the worker as `SCHED_BATCH`, and looking again for 30 µs before sleeping | 26.0 | |
| The same, with 100 µs | 40.7 | |

The worker woke in the middle of a backend's hold on the last page of an index, and took its core. PostgreSQL wakes the next waiter for
such a lock only once the last has run, so the queue then moved at the speed of waking, and never cleared. Two things mend it. A worker under pressure is
`SCHED_BATCH`, so it lets the backend finish. And the shim's `sem_wait` looks again for 50 µs before it sleeps. Without that, the final design made 27.5 · 31.1 · 25.9
instead of 53.3 · 53.7 · 51.9.

## Tried for the p99, and not kept

Open loop with 300 analysts and 20 million bookings, runs of 9 s. These are the least and the greatest p99 of any second, in ms. The machine's
own speed moved by more than most of the differences.

| | Rate | p99 |
|---|--:|--:|
| Bound, and `SCHED_BATCH` | 24,000 | 28 to 53 · 32 to 80 |
| Workers that interrupt, with short time slices (`sched_setattr`) | 24,000 | 45 to 352 · 221 to 569 |
| The same, and pageservers and query node at a lower weight | 24,000 | 25 to 52 · 34 to 97 |
| Only the lower weight and the slices | 24,000 | 28 to 108 · 43 to 228 |
| Pageservers and query node as `SCHED_IDLE` | 24,000 | 22 to 46, and the analysts' p95 at 1.4 to 2.2 s |
| Those two confined to 10 cores | 26,000 | 21 to 162, and the analysts' p95 at 3 to 4 s |
| The load and the commit path on cores of their own | 26,000 | 21 to 53 |
| The same without analysts | 26,000 | 15 to 39 |
| Bound, and `SCHED_BATCH` | 15,000 | 20 to 88 · 16 to 39 |
| Workers that interrupt | 15,000 | 14 to 37 · 18 to 93 |
| Workers that interrupt, and are not bound | 15,000 | 15 to 49 · 18 to 39 |

A stepwise booking waits four times for a majority, about 2 ms each, and is 15% of the writes. So the job's p99 is its p93, and one delay of 10 ms in
any of its five round trips is enough. No placement removed those delays.

## And then it made the p99 worse

At 15,000 a second the workers used 2.1 cores and waited for 7.5. A worker that does not interrupt a backend does not interrupt an analyst's scan either, and waits for the
scheduler's next tick, 4 ms apart here. Separate runs were too noisy to show it. Switching the running threads every 13 s, within one run at 10,000 a second, did:

| Workers | The median second's p99, ms |
|---|--:|
| Bound, and `SCHED_BATCH` | 23 · 20 · 27 |
| **Bound** | 15 · 15 · 14 |
| Neither they nor the backends bound | 11 · 16 · 13 |

So a worker is now `SCHED_BATCH` only while one request in eight has to queue, and for a second afterwards. The closed loop still made 51,500 and 53,000.
Binding could follow the same signal, which has not been tried. **All this doubled the most that the machine commits, and has barely moved the rate at which the p99 holds.**

## Two more that were kept

**Huge pages for shared buffers.** `MADV_COLLAPSE` needs no privilege and no reserved pool. The unpinner applies it to each 2 MB that is half used.
Without it the mix made 42.2 · 42.3 · 40.5, against 54.2 · 54.3 · 53.3, each after a restart.

**Large files are synced in pieces.** A pageserver's layer or the local store's object held up the safekeepers on the same disk. Beside a writer of 128 MB
files, small syncs spent 22 · 20 · 20% of their time in syncs of over 5 ms, the longest 74 ms. With pieces of 512 kB it was 6 · 7 · 6%, and 27 ms. The
large file takes 116 ms instead of 69.

## Wrong guesses

- That PostgreSQL's `setsid` for each backend hurt, because Linux then gives each as much weight as the whole gateway. Undoing it cost a third
  of the rate at first, and 15% in the end (43.6 against 51.7).
- That backends should be `SCHED_BATCH`, as in the prototype. Then a backend that has been granted a lock waits behind one that has not.
- That what is best flat out is harmless below that. It was chosen at 24,000 and above, where the p99 never held anyway.
- That a higher ceiling would bring the p99 down with it.
