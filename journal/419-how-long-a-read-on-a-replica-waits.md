# How long a read on a replica waits

## The goal

Beside 40,000 writes a second, 20,000 look-ups a second should wait under 10 ms for freshness at the p99. **That has not been shown.**
`scripts/bench-replicas` takes the figure. It needs more than the ten cores that there were: the writes alone fill most of them.

## What was measured

One replica of 15, through the gateway, with the whole cluster and its clients on ten cores. Each row is one run of 8 to 10 s, and gives a look-up's whole time.
Compilers shared the disk, so a commit took 3 to 6 ms.

| Writes a second | `read_at` | Look-ups offered | Done | p50, ms | p99, ms | Idle |
|--:|---|--:|--:|--:|--:|--:|
| 9,800 | `available` | 5,000 | 4,844 | 0.4 | 3.0 | |
| 9,800 | `latest`, from a cold start | 5,000 | 4,836 | 1.0 | 13.8 | |
| 19,300 | `latest` | 5,000 | 4,796 | 2.7 | 18 | 36% |
| 38,200 | `available` | 5,000 | 4,622 | 1.9 | 12.5 | 6% |
| 38,700 | `latest` | 5,000 | 1,992 | 14.3 | 50 | 14% |

The replay is not the limit: it took 7 µs for a write, which is 0.3 of a core at the peak. The gateway's one thread for replicas took about 90 µs for a look-up, so it may not pass 20,000 a second.

## A round that does not wait for a commit

Those runs used the query nodes' rounds. One learns where the logs of a majority end, and then asks again until that end is known to be committed. Rounds run one at a time,
so a read waited for one and a half commits before it began to wait for the replay.

A replica reads only committed log, so its replay can say that for itself. Its rounds now end with the first answers of a majority.
The end that they name may be given up in a failover, so a read that has waited for 100 ms asks again.

**No gain has been measured.** The runs after this change were no better (p50 15.9 ms at 38,500 writes, and 6.1 ms at 19,400), on cores that compilers were found to share just afterwards.
There even `available` had a p50 of 11 ms at 9,300 writes. But in a third run it had 0.6 ms, and `latest` 6.3 ms, against the table's 1.0: **the change may be a loss.**
Rounds are also more frequent now, which the safekeepers pay for. Measure both kinds on a quiet machine: `answer_rounds` works with either.

## A start

With an empty disk, on a machine with four times as many busy threads as cores, three starts each:

| Database | From the boot's position to serving | From `tidemark node start` to the first row |
|---|--:|--:|
| Empty | 0.6 to 0.8 s | 1.9 to 3.7 s |
| 10 GB, just loaded | 0.7 to 1.0 s | 4.0 to 8.9 s |
| That with 10,000 more tables, minutes later (two starts) | 0.5 to 0.6 s | 1.7 s |

Where the rest of that time went was not found out. Under less load a boot took 0.35 s. It reads no page, but writes an empty file for each relation.
