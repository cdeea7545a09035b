# Kestrel's job, and faults, on 18

**The question.** [109](109-why-18-is-not-yet-the-default.md) had no figure of speed on 18, and five minutes of faults. Is 18 faster with foreign keys, and can it be the default?

**15 stays the default.** conda-forge still has only 18.6, with its multixact bug, and these runs show no gain that would outweigh it.

## The job

`tidemark bench --bookings 2000000 --time 20s` at 40,000 writes a second, with the analysts, and the store at 2 to 5 s. A release build without link-time optimisation, on 32 cores.
The versions took turns. Each new cluster ran without foreign keys, and then with those from `booking` to `sailing` and `customer`, so the second run had more rows. Times are in ms.

| | Writes a second | p50 | p99 | Freshness, p99 | Cores stolen by the host |
|---|---|---|---|---|---|
| 15 | 40,025 · 39,991 · 39,988 | 122 · 4.0 · 4.0 | 620 · 79 · 48 | 1,206 · 111 · 134 | 3.1 · 0.1 · 0.0 |
| 18 | 39,976 · 40,011 · 40,048 | 4.6 · 4.6 · 4.1 | 53 · 131 · 40 | 112 · 93 · 290 | 0.4 · 0.4 · 0.1 |
| 15, foreign keys | 35,495 · 39,971 · 40,031 | 2,081 · 3.9 · 3.7 | 2,497 · 121 · 106 | 1,358 · 266 · 502 | 4.3 · 0.0 · 0.0 |
| 18, foreign keys | 39,996 · 39,987 · 40,050 | 23 · 4.5 · 4.0 | 216 · 106 · 228 | 925 · 239 · 924 | 1.8 · 0.1 · 0.0 |

No run had an error or a wrong answer, and none kept the p99 of 25 ms.

**A wrong guess:** that 18's caches for multixacts would show here. Runs of one version differ more than the versions do. Twenty seconds at a fixed rate may be too little. `bench-overload kestrel`, which holds a snapshot and runs flat out, is the next thing to try.

## Faults

`TIDEMARK_POSTGRES=18 chaos run --jobs --seed 181808 --minutes 30`, on an overloaded machine. **It stopped after 731 s of load, so the 30 minutes are still not shown.**
There were 151 faults and 498,985 acknowledged transactions. Four clusters had no violation.

The fifth, of seed 181812, ended in its first episode with `FailedInspection`, because the harness could not inject `FullDisk of Query`: `prlimit` was refused.
The query node had started a PostgreSQL as the user `postgres`. Limiting another user's process takes `CAP_SYS_RESOURCE`, which root lacked on that machine. It was not run again. Run it where root has that capability.
