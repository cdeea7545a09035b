# Leads at the peak that gave nothing

All on quiet machines of 32 cores, as in [journal 381](381-the-peak-within-every-limit.md). [The switches, and the loop of syncs](382-switches.patch), are only fit for measuring. No write, sync or cache was changed.

## The disk

At 40,000 writes a second, a trace of the disk's requests had 10,600 small writes and 4,200 flushes a second, which kept it busy for 70% of the time. Large writes took 4%. The safekeepers wrote 105 MB a second, and all others 126.
Only one sync in five wrote its inode. So **the commits mostly queue behind each other**, and not behind the background.

Three bare loops then wrote 16 MB a second each as safekeepers do, about 1,700 times a second, for 3 s a row:

| A sync, µs | p50 | p99 |
|---|--:|--:|
| As today | 196 | 539 |
| `O_DIRECT` | 324 | 626 |
| Without the seal; and that with `O_DIRECT` | 214; 148 | 482; 361 |
| As today, 630 times a second | 204 | 435 |
| Beside 100 MB a second, in pieces of 512, 128 and 32 kB | 244, 236, 304 | 718, 510, 608 |
| The same, written with `O_DIRECT`: 512 and 128 kB | 226, 260 | 583, 592 |

`O_DIRECT` waits for the log and the seal in turn, and loses. Smaller pieces save a fifth of a millisecond at the p99, which no limit would notice.

**The bare loops had no beat of 35 s.** In 70 s alone and 72 s beside bulk writes, no second lost 12 ms to syncs of over 3 ms. That does not clear the host: the job's beat only takes a sync from 0.5 to 0.85 ms, which this would miss, and the loops freed no blocks.

## Fewer groups

The [spacing](336-messages-are-spaced-evenly.md) was switched within a run, with about ten seconds for each value, under a steal of 0.4 cores. The last two rows are from a calm run with early replies.

| Spacing, µs | The median second's p50 and p99, ms | Cores of the commit threads | Flushes a second | Backends' and gateway's µs a write |
|--:|---|--:|--:|--:|
| 25 | 3.9, 17 | 1.58 | 4,787 | 317 |
| 100 | 3.6, 15 | 1.44 | 4,693 | 312 |
| 250 | 3.7, 20 | 1.29 | 4,348 | 316 |
| 600 | 3.6, 17 | 1.21 | 3,431 | 316 |
| 25 | 3.5, 11 | 1.54 | 4,871 | 318 |
| 100 | 3.3, 10 | 1.43 | 5,110 | 318 |

We guessed that fewer openings of the gate would wake the workers less, and fill the batches. They did not. 100 µs may gain 0.2 ms here, and costs few connections about 7%, so it stays at 25.
A margin of 24 for changing workers gained nothing, and nor did batches of 16.

## Bytes

| GB on disk, and in the kernel's cache | After 150 s | After ten minutes |
|---|---|---|
| Pageservers: changes | 5.8, 6 | 12, 12 |
| Pageservers: images | 6.3, 6.4 | 8.9, 9.1 |
| The bucket: changes and the log | 4.5, 1.2 | 10, 0.8 |
| The primary's pages | 3.9, 4 | 3.9, 4 |
| Safekeepers' spare segments | 3, 3 | 3.7, 3.8 |
| Caches of the lake | 2, 2.1 | 4.2, 4.3 |
| All on disk | 31 | 50 |

Layers are most of the cache's growth. They were not dropped from it, since steal did not follow that growth: it was 0.1 to 0.2 cores while 17 GB were first used in one run, and 0.01 through the last five of the ten minutes.

## CPU

The profiles are flat. In a backend, the shim is 10%, and no named function has over 3.5%. In the gateway, waking others and being switched to are 19%.
In a pageserver's main threads, **replaying the ledger's journal is 12%**, copying 9%, and LZ4 8%. That replay repeats for each step what ingest has just done, and is the best lead for the background.
