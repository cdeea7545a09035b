# Seventeen cores for transactions, and the background's only when saturated

## The problem

At 40,000 writes a second the writers' p99 was 108 to 173 ms, and [journal 120](120-what-stalls-the-peak.md) blamed the disk first.
But `scripts/trace-peak` on a quiet machine showed backends on 9.6 cores and the gateway's workers on 4.6. That is 14.2, and their share was 14.
The rest spilled to the workers on the background's cores, which only begins at a queue of 32. So every worker had a standing queue, and the median write took 6 to 9 ms.
The background used 5 of its 11.

## Options

One run each, in this order, on one fresh 32-core machine: the whole job with 20 million bookings just loaded, but for 80 s and without the final checks. Everything was on one disk, the trace was on, and the build had no link-time optimisation.
All had the changes of [journal 172](172-where-the-bytes-go.md). Times are in ms.

| Cores for transactions | Writes, p50 | p99 | The median second's p99 | The first second's | Seconds over 25 | Steal, cores |
|---|--:|--:|--:|--:|--:|--:|
| 14 | 6.4 | 65 | 21.0 | 169 | 28 | 0.1 |
| 17 | 4.1 | 28.4 | 17.0 | 152 | 5 | 0.0 |
| **17, and never the background's** | 3.9 | 20.1 | 16.6 | 63 | 5 | 0.0 |
| 16, and one group of commits at a time | 4.3 | 28.9 | 17.0 | 127 | 13 | 0.1 |
| 16, and `--primary-cache 12GB` | 11.4 | 123 | 40.3 | 178 | 60 | 1.5 |
| 14 again | 9.4 | 34 | 24.3 | 94 | 39 | 0.1 |

The 17 are a clear gain. Closing the background's workers is a smaller one, and rests on this one run: on another machine the first second still had 118 and 211 ms with them closed.
The larger cache's run says only that a steal of 1.5 cores breaks the limit.

## The choice

A quarter of the cores go to the background, where it had 11 of 32. Its workers are worth a fifth of the closed loop, so they are not gone. They open once the queues have been long for a second.

**The cost** is that analysts and pageservers have 8 cores beside a heavy load, and their bursts no longer fit. [Journal 171](171-the-backgrounds-bursts.md) is about those.

## Not built

| | What `perf` says it could save |
|---|---|
| A Unix socket to the backends | TCP's sending is 7% of a backend's time and 38% of a worker's. Half of the worker's goes to clients, and a third is waking them. So about 5% of the transactions' cores. It would change `inet_server_port()` and the views' addresses, and the fault tests cut TCP connections |
| Not handing in statistics when a session moves | 2 to 3% of a backend's time. `pg_stat_xact_*` would show other sessions' work |
| Replies that wait only for the commits that they could have seen | No CPU. A stepwise booking waits at the gate four times, and sets the calm seconds' p99 of 12 to 17 ms. But the runs are lost in stalls, which it would not shorten. It is still the way to a margin against steal, and across zones |

A write costs 235 µs in its backend and 105 in the gateway, so 17 cores are full near 50,000. After a stall, the backlog thus takes three times as long to clear as the stall lasted.
