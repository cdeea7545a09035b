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
