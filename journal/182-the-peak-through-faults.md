# The peak through each fault

## The method

No fault had been measured at 40,000 writes a second. Loading and checking take minutes, so `bench-peak` now lets troubles follow each other in one run, and judges each by its own seconds.
Percentiles of single seconds cannot be added up, so the load counts, for each second, how many requests were over each limit. `make bench-faults` is the whole series at full size. **That has not been run.**

These runs are shorter and smaller, each on a fresh machine of 32 cores, with no link-time optimisation: 2,000 connections, 300 analysts, the store at 2 to 5 s, and 4 million bookings unless said.
The job's own checks ran, but not `verify`. Every run is listed, and each is a single one. No answer was wrong in any.

| Build | Has |
|---|---|
| A | [Held pages](180-a-successor-holds-the-pages.md) |
| B | And [the rules for logins](183-a-rush-of-logins.md) |
| C | And all busy memory made ready (below), with the steady state's changes of the same day |

## A change of leader

Seconds from the last commit. The goals are 2, 5 and 15.

| | Build | First commit | Full rate | p99 back | Errors | Steal, cores |
|---|---|--:|--:|--:|--:|--:|
| Killed, 10 million bookings | A | 1.5 | 4.6 | Not in 36 | 596 | 1.1 |
| Killed; the host left it 17,000 a second even before | B, with sessions dated as in A | 1.2 | Never | Never | 449 | 11.7 |
| Killed; 27,000 before | B | 1.2 | Never | Never | 353 | 6.5 |
| Killed | C, with sessions dated as in A | 1.3 | 3.3 | 14.3 | 482 | 0.5 |
| Killed | C | **1.3** | **2.3** | **7.3** | 310 | 0.1 |
| Handover | B | 0.3 | 4.3 | Not in 22 | 0 | 0.0 |
| Handover | C | **0.3** | **1.4** | **6.4** | 0 | 0.1 |

**The p99 comes back when the backlog is gone, so it is set by the headroom.** The lease and the boot leave 52,000 writes, and a machine that makes 58,000 takes three seconds over those. A's made about 45,000.

After B's handover the rate fell again in the third second, and every second or third one then had a p99 of 50 to 130 ms. *By reading:* the ready memory was as large as the hot pages, but began where PostgreSQL keeps 300 MB
that are no buffers, and left out the tables of locks and buffers at the other end. Those were moved to huge pages later, from under 500 backends. It now covers both ends, and is made on the background's cores.
That was not measured apart from C's other changes, one of which stops the moving of those tables too.

## The other faults

| | Build | Seconds | The median and the worst second's p99, ms | Writes over 25 ms | Other limits |
|---|---|--:|--:|--:|---|
| None, with the run's cold first second | B | 20 | 13, 98 | **2.2%** | Held |
| Each safekeeper paused for 800 ms | B | 15 | 16, 68 | **1.5%** | Held |
| A safekeeper killed, and started after 10 s | B | 20 | 13, 30 | Under 1% | Held |
| The uploading pageserver, likewise | B | 25 | 13, 42 | Under 1% | Held |
| The store stalled for 120 s; 5 million bookings | A | 160 | 18, 95 | **1.5%** | Held |
| Acknowledgements 2 ms late, at 30,000 | B | 30 | 21, 54 | Under 1% | Held |

After the stall, 82 files a minute followed. At their most, a pageserver and the query node had 2.5 GB of memory each, a pageserver 3.4 GB of disk and a safekeeper 2.3.

A's run with 10 million bookings lost two cores to its host, and missed the limits before any fault, with 58% of the writes over 25 ms. That was 51% under the pauses, 93% with the safekeeper killed,
and 36% with the pageserver killed, which began in the failover's backlog.

The transcoder was stopped for five minutes only at 1,500 writes a second, with a development build at a low priority on an overloaded machine. There was no error, the analysts' limits held, and 85 files a minute followed.
A `restart` at the end of that run gave **103 errors**, under a load of over 200. The ten that were kept are all refusals of `latest` on the analytic endpoint. All came in 6 s before the handover, so presumably while the pageservers restarted. Whether that takes a starved machine is not known, and `restart` has not been run at the peak.

## Other shapes

`bench-overload` with 16, 64, 256 and 2,000 connections for 3 s each (A), and `bench-commit closed-loop` for 6 s with 500,000 bookings (B).

| | Measured | Goal |
|---|---|---|
| Foreign keys, and one long statement in 500: 2,000 connections' share of the best | 100% of 45,704 | 85% |
| The same at twice what it bears (B) | It keeps 100%, and its p99 is back at once | |
| TPC-C's shape | 95% of 394 | 85% |
| One hot row | 94% of 15,261 | 85% |
| Hot parents, with savepoints | **21%** of 3,662 | 85% |
| The same for 8 s (B) | 100% of 3,307, but **19%** with 64 connections | |
| TLS everywhere | 46,050 against 53,425: **14%** less | 10% |
| 16 connections, over replicated PostgreSQL's | **0.65** | 1 |

Side by side on an overloaded machine, hot parents made 531 and 167 with 64 and 2,000 connections on `7f11d97`, and 468 and 708 on `b658d1e`. So that fall is not new. The other shapes have no comparison with `7f11d97`.

## For whoever goes on

1. Run `make bench-faults`. Not measured at 40,000: the stopped transcoder, a stall of the full five minutes, whether deletes stay level, and a failover with 20 million bookings.
2. Hot parents fall to a fifth now and then, with few connections or many. *Guess:* multixacts outgrow PostgreSQL 15's cache of them, and a crowd is only noticed by its sleeps for locks.
3. With 16 connections the rate is one over the latency. A transaction waits for a majority's disks 1.4 times on average, since reads and the steps of a transaction wait too, and the peer's 0.8 times. Only replies that wait for just what they could have seen will mend that.
4. With TLS everywhere, each request is encrypted twice. The hop from the gateway to a backend on the same machine could be a Unix socket.
5. B6 and U13 were read again, and stay as their entries leave them.
