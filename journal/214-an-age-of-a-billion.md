# An age of a billion

**Problem.** Nothing said that vacuum was behind, and no cluster had run at a great age. `--first-xid` moves the counter, but begins with an age of nothing.

**Method.** `testkit/src/aged.c` uses up ids by the page of commit status, a billion in a few seconds. Its first form only moved the counter. That flattered: pages that no record touches take no memory in a pageserver.
It now aborts one id in a hundred, which compresses as real status does.

| One run, release build, a load of 65 | Young, or ids only skipped | At a billion |
|---|--:|--:|
| A pageserver's memory, MB: the follower; the uploader | 106 | 650; 910 |
| A snapshot of the ledger | 7 kB | 41 MB |
| From the election to leading | 0.16 s | **2.6 s** |
| A query node's memory, MB | 94 | 96 |

Every answer was right. `analytic/vacuum.rs` repeats that across a wraparound, with a prepared transaction that holds vacuum back, a failover, and `verify` at three positions.

**The alarm** comes from the pageservers' ledger. Asking the primary would take a session, and fail just when no primary can start. The foremost pageserver counts, since one that catches up knows only the past.
A billion leaves eight hours at the peak. Half of that would be passed by any table whose vacuum takes two hours, since the age reaches twice a vacuum's duration.
Multixacts raise it at 500 MB, just under the most that a boot has been seen to take. More was not tried, so U7 stands.

**Left.** The boot still encodes, decodes and writes 250 MB on one thread ([09](09-state-outside-relations.md)). The waiting primary could keep the finished segments on its disk.
