# A rush divides the cores at once

## The problem

The writers' p99 allows 1% of the writes over 25 ms. In a calm run of 150 s on `9a38e50d`, 1.00% were, and **0.62 of that fell in the first ten seconds**, nearly all in the very first.

A profile of a load's beginning, on ten cores with 600 connections, showed about 120 backends at work in each tenth of a second. They took some 0.9 s of CPU more than they did later, or **8 ms each**: analysing, planning, and a tenth for page faults.
Until the cores are [divided](111-dividing-the-cores.md), every turn of every worker begins in a backend of its own, and on 32 cores there is room for about 600. Afterwards a worker runs one at a time, and the background's eight workers are closed.
But the claim waited for a review of the workers, and each worker then for its own: 0.4 s or more. *Guess:* by then most of those backends had been warmed, and few were needed again.

## The choice

The gateway counts transactions as they *arrive*, since a cold pool completes few. If they come at the claim's pace for 20 ms, it claims the cores and tells the workers at once. The next review confirms that or ends it, after 0.3 s.
Nothing is counted while the cores are divided, and nothing polls.

| Not built | Why |
|---|---|
| Reviews each 20 ms | 25 threads would wake 50 times a second on an idle machine |
| Warming backends ahead | PostgreSQL plans a statement five times with real values before it keeps a plan, and those come only with the requests |
| Claiming when many sessions log in | Idle sessions would take the analysts' cores |

## What it gained by itself

One cluster with 8 million bookings on 32 cores, and twelve beginnings of the job at 40,000 a second, each with new connections. A [switch](382-switches.patch) was thrown in random order. **The host stole about 0.7 cores**, so the figures are rough.

| ms | The first second's p50 | Its p99 | The next second's p99 |
|---|---|---|---|
| Before | 81 · 34 · 121 · 100 | 148 · 119 · 272 · 311 | 244 · 27 · 216 · 396 |
| **With a rush** | 56 · 19 · 19 · 43 | 133 · 107 · 123 · 133 | 117 · 22 · 19 · 49 |
| And the other nodes look for a claim each 20 ms, not 250 | 4 · 21 · 31 · 101 | 72 · 111 · 127 · 190 | 15 · 66 · 51 · 187 |

The medians are better, and the ranges overlap. The last row showed no more, and was dropped. The backends that were warmed were not counted.

## What it costs, and what is left

A burst of 340 transactions in 20 ms, on 32 cores, can keep analysts to their share for about half a second. No test covers the rush itself: the test of the division passes as before.

**The first second still misses**, with a p99 of 79 to 156 ms. And one run with this change, the first on a fresh machine, lost its first eight seconds, with a p99 of up to 1,357.
The host stole up to 3 cores then, while six of the query node's threads slept on its address space's lock. *Guess:* the host is slow to supply the gigabytes that cold scans first touch. That would lose a run of ten minutes, and is not mended.
