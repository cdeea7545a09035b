# Roll calls: a round that touches no disk

## The problem

An [early reply](388-a-reply-waits-for-what-it-saw.md) still needs a majority's word that its primary led when the request came. The leader's rounds travel with the log, to a thread that blocks in each sync on purpose.
So they take half a sync or more, and all of a stall.

## The options

| | |
|---|---|
| The leader asks, on a second connection to each safekeeper | Two more wakings for each read: the backend rings the supervisor, and that tells the gateway. It cannot begin before the request has reached the primary |
| The gateway asks by UDP, as the prototype did | It needs its own authentication, its own defence against replays, and another port in every firewall |
| **The gateway asks on an ordinary connection, which another thread answers** | The handshake, TLS and the search for the safekeepers are those of every node |

A socket belongs to the poller of the thread that accepted it, and the engine's stands still during a sync. Moving only the task, as is done for readers of the log, would have left each call waiting for that.
So a caller sends one byte before its handshake, and the socket itself is handed over. A safekeeper of an earlier release refuses that byte, and replies then wait as they did.

## The rule

It is in [the quorum's README](../crates/log/quorum/README.md#roll-calls). Four rules are named, and each has a scenario that fails without it. The random search finds two of them unaided.

A wrong guess: that counting only voters with the very same roster is needed, as it is for the latest position. No scenario could break without it, and the argument shows why: the newest roster that is heard is enough.
It is kept, so that "a majority" means one thing everywhere. The named rule is that the caller follows the roster at all.

## Measured

A call is three sends and three answers, and wakes four threads. So calls are 5 µs apart for each reply that is held, and 1 ms at most: with few sessions each reply has its own at once, and at the peak dozens share one.

One cluster ran Kestrel's mix flat out on ten cores, and a switch changed the way every 0.3 to 0.5 s. **The test suite was being built on the same cores**, so a write took three times its usual CPU.
Each figure is the median of the ratios to the neighbouring window without early replies, with its quartiles.

| 16 connections, writes a second | At once, 20 windows | 2 ms late, 14 | And the gateway 2 ms away, 8 |
|---|---|---|---|
| Early replies, the call begins with the reply | 1.07 (0.98 to 1.19) | 1.13 (1.06 to 1.20) | 1.12 (1.07 to 1.14) |
| **The call begins with the request** | 1.10 (1.03 to 1.13) | 1.11 (1.05 to 1.20) | 1.07 (1.01 to 1.13) |
| And such a reply asks the leader for no round | 1.08 (1.02 to 1.21) | 1.16 (1.07 to 1.28) | |
| And 20 µs for each held reply | 1.06 (0.97 to 1.25) | | |

Of the 0.65 replies for each write that can be early, 0.42 to 0.46 were. The others were let go by their first mark before the call was answered, or met a conflict.
The second row's gain shows only with one connection: [journal 390](390-a-far-gateway.md#measured). With 16 connections a write's CPU rose by about 5%.

| 2,000 connections, 11 windows | Writes a second | CPU a write: gateway, primary and safekeepers |
|---|---|---|
| The horizon alone | 0.97 (0.94 to 0.99) | 0.95 (0.70 to 1.18) |
| Everything | 1.04 (0.86 to 1.13) | 0.90 (0.79 to 1.25) |

So no rise in CPU was seen there, and one of under a fifth could not have been.

**The leader's round is still asked for**, though an early reply seldom needs it. Without it the third row is perhaps 4% better. But then a gateway that cannot reach the safekeepers would hold a lone read until some timer asked for the round.
The change is two lines: `next_mark` in `c/gate.c` skips `rounds_wanted` and the doorbell when there is an early mark.
