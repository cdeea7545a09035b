# After a failover to another zone

## The problem

On [52 machines](393-250-gb-on-separate-machines.md), the writers stayed at 1,370 and 1,850 of 5,000 a second once the leader was on another machine than their gateway.
That build was from before [a far gateway counted the wire](390-a-far-gateway.md). The question was whether that is the whole cause.

## Method

Three network namespaces, joined by a small program that holds each packet for 1 ms, since the kernel had no `netem`. Each primary and its gateway had one, on three or four cores. The storage nodes and the client shared the third.
Kestrel's job ran on 300,000 bookings, with 2,000 writers, TLS, and the same 32 turns as on the machines. The leader beside the writers' gateway was killed. Ten cores in all, on a busy host, with builds without LTO.

## Results

| Writes a second, after the failover | The wire is not counted | It is |
|---|--:|--:|
| 12,000 offered. One build, with and without `--pool-size 32`, in turn, the last 8 s | 4,800 · 3,920 · 3,790 | 5,830 · 6,430 · 5,950 |
| 5,000 offered. `9a38e50d` and `cc54789b`, once each | About 3,900, and the backlog grew | Up to 7,900. The backlog was gone 19 s after the kill |
| The same, with half of the successor's cores taken in slices of up to 12 ms | 2,650 | 3,980 |
| Its cores' idle time then, of the half that was left | About a third | About a tenth |

No answer was wrong. **The older build stays behind for good, and today's catches up if the successor has the cores**, so nothing was changed. With half of them stolen it is short of CPU, and no number of turns would help.
The hosts had stolen as much on the 52 machines, so the low rate there had both causes. It has not been run on separate machines again.

**A wrong lead.** Before the kill, the near gateway made only 2,300 a second, with idle cores and transactions that waited for their client. That looked like turns held for a far client, but `--pool-size 128` changed nothing.
The delaying program's thread was using a whole core then, and 70% of one afterwards. So those rates say nothing of the product, and the ones above may be too low.
