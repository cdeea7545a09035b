# Short requests that wait go to one warm backend, several in a write

## The problem

At 40,000 writes a second the transactions' cores were 85% full, so any stall became a backlog. A write cost about 360 µs there. `perf` put 250 of them in the backends and 110 in the gateway.

The largest cause was that backends take turns on a core, and each comes back to cold caches. Every `BEGIN` took the warm one away, so it took eight a core to do 90% of the work.
Stock PostgreSQL 15 behind a bare relay, in the backends' µs a write:

| One backend a core, 16 transactions a message | One a core, one request at a time | Eight a core, in turn |
|--:|--:|--:|
| 106 | 124 | 198 |

## What was tried

| Idea | Result |
|---|---|
| Batches of eight, in a prototype with no cancels, no dead backends and no long requests | 21% less CPU. 1% of the requests were returned |
| Batches of 16; `SCHED_BATCH`; fewer moves between workers; PostgreSQL 18 | Nothing |
| Rings in shared memory | A round trip costs 11.3 µs by TCP, 6.8 by a Unix socket and 4.0 by a ring. With batches that saves about 2 µs |
| io_uring for the clients | Nothing: 22 against epoll's 20 µs a request |

## The choice

[The gateway's README](../crates/oltp/gateway/README.md#why-a-batch-cannot-be-noticed) has the design. It differs from the prototype's in these ways, each chosen by reasoning and not by measurement:

- **The host reads all the replies.** The prototype passed the backend from session to session, so one client that did not read held up the rest.
- **A batch is one message, and the shim feeds PostgreSQL from it.** The code for cancels and reports sees one session's bytes, as before. It has the type of a session's message, which earlier gateways already refuse from clients.
- **The 2 ms are a timer in the backend.** The gateway could ask over the control connection instead, but the replies that the backend has kept would stay there. To send each by itself would wake the gateway on the same core each time.
  The cost is that an encrypted connection gets no batches, since a signal's handler cannot call OpenSSL.
- **Every eighth request queues.** With one line for a worker, its single place in the queue for turns would lose to the `BEGIN`s under a backlog. Guests never give up on their host either, or batches would end just when they are needed.
- **Any whole requests go**, the simple protocol's too. The prototype took only Bind, Execute and Sync. Which shapes are brief is learned for the whole gateway.
- **Batches form wherever requests wait**, and not only on divided cores. So small machines and the tests have them too.

The protocol is version 11, which also covers the question of [journal 285](285-a-vanished-peer-loses-its-locks.md). A backend names its version at its login, and sessions are still described as in 10.
So a cluster of e56d42f9 keeps its sessions through `restart`: 24 pgbench clients saw no error, and the table had exactly their 40,226 commits.

## What it gained

Nine cores were divided as 32 are, by a patch that only forces that. Kestrel's writers ran flat out on 480 connections, with 100,000 bookings and `--ack-delay 400us`. Windows of a second took turns in one cluster.
The machine had a load of 170 on 32 cores, so the rates say little, and every process lost its caches to others.

| | CPU a write, µs, in each window | Backends | Gateway | Context switches | Writes a second |
|---|---|--:|--:|--:|--:|
| Without batches | 283, 244, 281, 325, 290, 292 | 199 | 88 | 3.3 | 9,400 |
| With them | 243, 212, 272, 281, 260, 266 | 181 | 79 | 1.8 | 11,700 |

The median of the ratios is 0.88, where the prototype had 0.79 on a calmer machine. Nothing ran on 32 cores.

pgbench's own scripts, in the same way, in µs a transaction:

| | Without | With |
|---|---|---|
| `-S`, simple protocol, 120 clients | 103, 126, 124, 150, 111, 176, 130, 105, 120, 117 | 94, 111, 121, 121, 108, 104, 95, 104, 103 |
| `-N`, the same. Its transactions have several requests | 584, 819, 885 | 623, 754, 773 |
| `-S`, prepared, 4 clients | 292, 240, 230, 220 | 236, 228, 217 |

The rate of the first varied from 2,800 to 14,500 a second without batches, and from 5,400 to 13,100 with them, and its median was lower with them: 6,400 against 10,000.
That may be noise, or a backend that sleeps less may get less of a core that five others want. It needs a quiet machine.

## Wrong guesses

- The measuring load hung, and lost its connections, with and without batches. It wrote plain messages on a connection that libpq had encrypted.
- Generated probes outside a transaction differed from a direct connection's. The direct one was stale: it kept what it had made under an earlier `SET LOCAL`. Those probes now follow only transactions that change no setting.
- The chaos harness at first sent only 79 of 45,000 transactions in batches. Its whole scripts begin with the same 32 letters as its stepwise ones, and were taken for those. With a query's last word in its shape, a run of two minutes sent 29,622 requests in batches, and found no violation.
