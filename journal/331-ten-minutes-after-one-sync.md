# Ten minutes after one sync

`make time-peak` on `a96b2e1a`, which has [one sync](335-one-sync-with-a-seal.md) and [lent turns](345-a-sleeping-backend-lends-its-turn.md), and none of the later work on a write's CPU or on loading. Otherwise as in [journal 288](288-where-the-time-goes.md).
Two single runs on one machine, with nothing to compare in turn. Neither had an error or a wrong answer.

| | 600 s | 150 s |
|---|--:|--:|
| Writes a second | 39,999 | **16,875** |
| Writes, p50 and p99, ms | 3.8, **182** | Over 40,000 |
| Freshness, p50 and p99, ms | 52, 794 | 193, 1,271 |
| Cores stolen, by minute | .42 .48 .27 .25 .64 .01 .01 .01 .01 0 | **13 15 13** |
| Seconds with a p99 over 25 ms, by minute | 36 17 5 2 20 0 1 1 0 2 | All |
| The median second's p99, by minute | 47 21 17 18 21 14 14 14 13 13 | |
| CPU of a write, µs | 394 | |
| Replies held for the quorum; one group, ms | 2.4; 1.1 | |
| GB on disk; in the page cache | 51; 53 | |

The second run says only that the job cannot be done on 18 cores.

In the first, the wait for the quorum is a millisecond shorter than in [journal 289](289-the-peak-after-batches.md), and the last five minutes would have kept the limit. The first five decide the p99, and 74 of the 84 slow seconds had steal.
*Guess:* steal ends when the page cache stops growing, since the host must supply each page that is touched for the first time. It does not explain the second run, whose memory had all been touched.

In the slowest seconds, one to five threads of the query node slept on its address space's lock: in `mprotect`, as the C library grows an arena, in page faults, and in the `mincore` of `release_stack`. Reading the probed pages would spare that last call. It was not tried.
