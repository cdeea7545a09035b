# A write has no large item left, so five small ones go

## The problem

At 40,000 writes a second a write took 366 µs of the transactions' cores ([journal 289](289-the-peak-after-batches.md)). The goal is 220. Batches had gained 9%, where their prototype had gained 21%.

## How it was measured

Ten cores of a virtual Xeon, kept free of other work and divided as 32 are. Five were the transactions', so 11,765 writes a second stand for 40,000, and 17,650 for 60,000.
Kestrel's writers had 590 connections, and there were 300,000 bookings and no analysts. The cluster was in memory, with `--ack-delay 500us` (1 ms for the first table), and the build had no link-time optimisation.
CPU time is from `schedstat`. The other 22 cores were overloaded throughout, and share the cache and the host. **This machine takes 270 µs where that of journal 289 took 366**, so only ratios carry over.

Switches were thrown every 50 to 70 ms in random order. Two tallies with nothing switched once differed by 2.9%, so a single figure under that is a hint.

## Why batches gained less than their prototype

| `5f0a51ed` | µs a write | Backends | Gateway | Requests in a batch | Changes of worker for each write |
|---|--:|--:|--:|--:|--:|
| As at 40,000 | 270 | 186 | 84 | 2.7 | 0.12 |
| As at 60,000 | 255 | 176 | 80 | 4.3 | 0.37 |
| Flat out | 218 | 150 | 68 | 7.8 | 0.50 |
| Flat out, without the stepwise booking | 123 | 85 | 37 | 8 | 0.77 |
| Flat out, with nothing else | 471 | 307 | 164 | | 0.20 |

**They did not: the prototype's 220 was flat out, and so is this 218.** A batch is as full as the queue is long. So the cost at 40,000 understates the room above it.

The stepwise booking is 15% of the writes and about 42% of the CPU. No batch takes its five requests, and each meets a cold backend: of twenty on a core, the two warm ones had 58% of the samples.
`perf`, flat out, gave PostgreSQL with its libraries 56%, the shim 6%, the backends' kernel time 7%, the gateway's code 18% and its kernel time 14%. No function of ours had more than 1.1%.

## What each change gained

At 16,000 a second, as a ratio of a write's CPU. Each figure is one run.

| Change | Ratio | |
|---|---|---|
| [Statistics are handed in later](320-cheap-moves.md) | 0.95 · 0.99 | Kept |
| The bookmark of the same entry | 0.98 · 0.99 | Kept |
| Random bytes are drawn a kilobyte at a time | 0.99 · 0.99 | Kept |
| Those three together | 0.93 · **0.95** | |
| PostgreSQL's code on huge pages | 0.98 · 0.97 · 0.97 | Kept |
| A session changes its worker for a queue that is shorter by 12, not 3 | **0.96**. By 8: 0.97 · 0.97. By 16: 0.97 · 0.98 | Kept |
| With that, a host first lets the worker read what has arrived | 0.96 · **0.96** | Kept. It takes the batched share from 75 to 85%, and its own gain is within the noise |
| The first three and the last two | **0.91** | |
| [A Unix socket](341-a-backend-changes-to-a-unix-socket.md) | About 0.98, by the profile | Kept, for what it gains under TLS |
| Batches of 16 | 0.99 · 1.00 | Dropped, for the second time |
| A host waits up to 1 ms for company | 0.97 · 0.97 | Dropped. It adds 0.7 ms to every write, and gains nothing when the cores are full |
| A backend's heap on huge pages | 1.00 · 0.96, and nothing on top of the code | Dropped. Moving the heaps took the p99 from 17 to 85 ms |
| The gateway's heap on huge pages; `SCHED_BATCH` for its workers | 1.00; 1.00 | Dropped |

The bold figures have 87 rounds, and a standard error under 0.01. [The switches that were dropped](340-dropped-switches.patch) are only fit for measuring.

Two more were not measured alone. A backend is passed around in a box, and not as 384 bytes. And a visit watches for a new leader only from its 20th millisecond: the gate alone keeps a replaced primary's replies from a client.

Journal 320 had dropped the first two for gaining under 2% each. With a profile this flat, that rule keeps nothing.

## All together

The old build and the new ran in two clusters, in seven windows of 0.6 s each in turn. **A test run was filling all cores, these ten too**, so the rates were not kept, and the figures are rough. No run had an error, and the bookings added up.

| µs a write | `5f0a51ed` | New | The median ratio |
|---|---|---|--:|
| As at 40,000 | 194 · 226 · 224 · 226 · 223 · 270 · 250 | 206 · 165 · 207 · 207 · 217 · 223 · 230 | 0.92 |
| As at 60,000 | 297 · 267 · 232 · 341 · 290 · 266 · 250 | 191 · 277 · 309 · 215 · 178 · 258 · 295 | 0.97 |
| Flat out | 348 · 219 · 246 · 298 · 259 · 237 · 323 | 241 · 218 · 297 · 200 · 191 · 181 · 247 | 0.76 |

The switches' figures are the better ones, and multiply to about 0.88. That would take the job's 366 µs to about 320, **so the goal is missed**. Nothing ran on 32 cores, and no other shape of traffic was timed.

## What it costs

- `perf` cannot name the functions in a busy backend's copy of the code. `huge_pages = off` does without the copy.
- A table's statistics can be a second late, as in PostgreSQL, where the next session's arrival used to hand them in.
- A backend holds up to a kilobyte of random bytes that it has yet to use.

## What failed, and what is left

- Each wake of a session polls the token that ends all sessions, for about 1%. Ending the workers' threads instead also ended the connections that an old gateway encrypts for its heir. Two tests caught that, and it was undone.
- [The plain loop](302-a-plain-loop-for-each-worker.md) is still not built. By this profile it could save about 6%, and at most 11%.
- An [answered `BEGIN`](301-the-gateway-answers-a-begin.md) could save about 4%. To show it in `pg_stat_activity` the primary would have to ask the gateway, and a gateway that is slow to answer would bring the wrong answer back.
- *Guess:* the next large gain is a shorter wait for an open transaction's replies. Fewer would then be open at once, in fewer and warmer backends.
