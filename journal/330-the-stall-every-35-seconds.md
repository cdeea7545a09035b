# The stall every 35 seconds

**It is a few tenths of a second in which the quorum is slow, mostly through slow syncs. Why the disk is slow then is not proved, and the stall is not removed.**
No cut, trim, vacuum or checkpoint lines up with it. On a calm host, one run of 115 s kept every limit with no slack, at a p99 of 25 ms.

[Journal 289](289-the-peak-after-batches.md) saw the beat in figures for whole seconds. `make time-peak ARGS="--trace"` now looks 20 times a second, and profiles all cores.
It takes about half of a background core, and **every run here was traced**. Conditions are as in journal 289: 40,000 writes a second, 20 million bookings, 32 cores that ran nothing else. Times are in ms.

## Every run

In the order in which they ran. A is `e56d42f9`, and B is `5f0a51ed`. Runs 7 and 8 were on a second machine of the kind. None had an error or a wrong answer.

| | 1, A | 2, B | 3, A | 4, B | 5, A | 6, B | 7, B | 8, B | Limit |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Seconds | 100 | 100 | 100 | 100 | 100 | 100 | 115 | 115 | |
| Writes a second | 40,001 | 39,970 | 39,985 | 39,209 | 38,311 | 40,038 | 40,000 | 40,013 | |
| Writes, p50 | 5.4 | 5.6 | 4.5 | 10 | 42 | 9.4 | 5.1 | 4.4 | |
| Writes, p99 | **66** | **51** | **46** | **4,641** | **4,911** | **1,772** | **220** | 25 | 25 |
| Freshness, p50 | 91 | 47 | 54 | 55 | **175** | 53 | 51 | 41 | 100 |
| Freshness, p99 | **1,285** | 140 | 256 | **1,312** | **2,169** | **1,295** | 817 | 127 | 1,000 |
| Short queries, p95 | **1,033** | 140 | 279 | 819 | **2,150** | 387 | 697 | 135 | 1,000 |
| Scans, p95 | 1,185 | 305 | 332 | 1,190 | 2,090 | 484 | 2,849 | 146 | 10,000 |
| Cores stolen, by minute | .4 .17 | .63 .55 | .06 .02 | .32 4.4 | 1.9 3.9 | 1.9 1.5 | .54 .16 | .06 .03 | |
| CPU a write, µs | 417 | 397 | 395 | 417 | 444 | 399 | 397 | 381 | |

**The runs follow the steal, and cannot tell A from B.** In the worst moments of runs 4 to 6 the host took 3 to 16 cores, and the backlog lasted up to half a minute.

## The beat

| Run, and second | That second's p99 | Replies held, most | A group of commits | A sync | Queue in the gateway, most |
|---|--:|--:|--:|--:|--:|
| Usual | 19 | 200 | 1.7 | 0.4 | 10 |
| 3: 21, 56, 92 | 51, 81, 65 | 631, 1,230, 1,117 | | | 893, 1,852, 1,380 |
| 7: 38, 74, 107 | 51, 54, 61 | 676, 695, 1,471 | 4.9, 3.4, 9.3 | 1.1, 0.8, 1.7 | 60, 22, 205 |
| 8: 20, 53, 90 | 31, 54, 41 | 785, 1,641, 709 | 2.4, 11, 5.5 | 0.5, 1.2, 1.3 | 19, 445, 66 |

Groups and syncs are means over the worst tenth of a second. The first of run 7 had 1.5 cores stolen, and the first of run 8 shows no slow sync.

- **Nothing stops.** The log's rate falls by a third at most, for a tenth of a second. Replies gather behind the quorum for 20 to 40 ms, and are then let go together.
- **The safekeepers sleep on the disk**, in `filemap_fdatawait_range` and in `sync_dirty_buffer` under `ext4_write_inode`. Often their other threads do too. This ext4 has no journal, so a sync writes the inode itself.
- **The gateway can prolong it.** Waits for hot rows follow, and it opens backends, which begin cold. In A the queue then stayed for half a second and more. In B it cleared within 0.2 s.
- **The period is one of time**: 32 to 37 s, whether or not a vacuum raises the log from 13 to 22 MB a second.

*Guess:* the host writes back the file behind the virtual disk. Linux's defaults, 30 s of age and a look each 5 s, give that period. The machine's own `vm.dirty_expire_centisecs` was ten minutes, so it is not its kernel.
The host cannot be seen from inside. Against the guess, the first beat mostly falls 20 to 28 s into a run, though heavy loading before it might set that phase.
To settle it, run a bare loop of syncs beside 200 MB a second of other writes on a quiet machine, with no cluster.

Either way, what is ours is how much a commit asks of the disk: 5,000 to 6,000 flushes and 200 to 230 MB a second, for 16 MB of log.

## Wrong guesses

| Guess | What showed it wrong |
|---|---|
| A trim, in which all three safekeepers read and check what they drop, at once | Runs 7 and 8 had the beat, and no trim at all. Run 8 had a [patch](330-gentle-trims.patch) that spreads trims out, which thus never ran, and is dropped. At 11,000 a second on ten cores, one trim of 380 MB did take a core for 2 s |
| Cuts | They ended at 10, 42, 72 and 102 in run 7, and at 3, 16, 49, 76 and 112 in run 8 |
| Every 560 MB of log | Run 8's gaps were 33 s and then 37, though a vacuum raised the log's rate in the second |
| PostgreSQL's checkpoints | They come each 15 minutes or after gigabytes, and the checkpointer was in no stall's waits |
| Vacuum, or replanning after it | A worker was seen in one of the nine, asleep in its delay |

## Also seen, and not mended

- **The cold start can decide a run.** Run 7's first seven seconds had a p99 of 255 to 757, and the rest at most 61. Meanwhile 15 to 27 of the query node's threads slept on their address space's lock, in `mprotect`, `mincore` and page faults, and the host stole 1 to 2 cores. In run 8 only the first second was slow, at 132.
- **After loading, no upload of a pageserver ended for 108 s or more**, in runs 7 and 8. So no log was trimmed, and each safekeeper filled every new segment with zeros first.
