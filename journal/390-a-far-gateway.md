# A gateway on another machine counts the wire

## The problem

On ten machines 2 ms apart, the gateway beside the leader made 13,200 writes a second and the other 5,600. With `--pool-size 128` the other made 11,060, and the near one fell to 9,700: [no one size suits both](runs-of-the-benchmarks.md#on-separate-machines).
After a failover, the gateway that the applications use is the far one. A turn bounds the primary's work, but it is held from a request's leaving to its reply's coming, and most of that is then the wire.

## The choice

Each worker adds as many turns as it has requests on the wire, which is its rate of answers times the round trip. With T turns, a service time S and a round trip R, the rate X = (T + X·R) / (R + S) settles at T / S, as if the gateway were near.
A primary that slows down gives fewer answers, so the added turns go with them, and the bound still holds where it matters.

| For the round trip | |
|---|---|
| The quickest request | If all statements are slow, that passes for distance, and the primary is sent eight times the work |
| The kernel's figure, or the time to connect | It does not see past a proxy |
| **The shortest of the control connection's tries** | They were sent each second anyway. Eight more go at the start of a term |

A leader at the connection's own address is near whatever the tries say, so a busy machine cannot pass for a far one. A far gateway also no longer waits for one request at a time on each core, as it would have beside a waiting primary on 16 cores or more.

Batches are not sent over TLS, so several in flight were not built. They would save the primary's CPU, and not the wait.

## Measured

On one machine, through a proxy that delays the gateway's connections to the primaries, with acknowledgements 2 ms late. The test suite was being built on the same ten cores, so both ran short of CPU, and only the ratios mean much.
Both ways ran in one cluster, switched in turn. **It has not been measured on separate machines.**

| Kestrel's mix, 500 connections, 4 ms away, four windows of 2 s | Writes a second |
|---|---|
| 40 turns | 4,122 (3,824 to 4,201) |
| And those on the wire | 5,360 (4,240 to 5,545) |

**The roll call begins with the request**, if the last reply to its shape was early. A wrong guess costs one call.

| One connection's stepwise booking, median in ms, three runs of 1 s | 2 ms away | On the leader's machine, no delay |
|---|---|---|
| No early replies | 27.6 · 29.3 · 30.3 | 5.1 · 4.0 · 4.3 |
| The call begins with the reply | 26.4 · 26.8 · 28.8 | 5.1 · 3.6 · 3.7 |
| With the request | 19.6 · 22.4 · 21.4 | 4.9 · 3.5 · 3.1 |

With 16 connections and the whole mix that gain was lost in the noise: see [journal 389](389-roll-calls.md#measured).
