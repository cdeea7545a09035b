# A slow leader gives way

**Problem.** Independent testing starved the leader of a cluster at 600 commits a second, beside a waiting primary that was well. It kept its lease, so it stayed,
and the status said that all was well. `fitness.rs` knew only stalls of ten seconds on end. A `handover` ended the trouble in 1 to 5 s, so only the decision was missing.

| The leader | Before: commits a second, p99 | Now: replaced after | Then: p99 |
|---|--:|--:|--:|
| Runs 3% of the time | 122, 3,884 ms | 12 s | 11 ms |
| Its disk stalls 4 s of 5 | 336, 4,293 ms | 11 to 14 s | 14 ms |
| Loses 5% of packets | 589, 1,954 ms | 12 s | 10 ms |

The other half of the problem is not to hand over. A cold cache and a pause make an overloaded cluster worse, and the load follows the leader.

## Options

| Judge by | Why not |
|---|---|
| The latency of commits | A waiting primary has none to compare with, and overload raises it too |
| Scheduling delay, disk time and round trips, five times the other's (the report's proposal) | 0.1 ms against 0.02 is five times. And a leader's own threads and connections carry the load, while the other's are idle |
| The same, with a floor on the mean | Two outliers on a busy machine pass any floor |
| Round trips alone, for lost packets | 5% of loss adds 20 ms to the mean, and a busy machine adds as much to both |
| **The share of time lost, by the same idle probes on both** | Chosen |

These were judged by reasoning, and only the last was built. A probe that was slow is repeated at once, so a disk that takes 30 ms for everything and one that stalls for 4 s of 5 both lose most of the time,
while an outlier loses little. Half of the time must be lost in each of two stretches of 5 s, and for 3 s on end, which a single pause that is over cannot do. Lost packets are counted by TCP's own count of what it sent again.

**Overload.** "Five times slower" means that the leader gets less than a fifth of what the other's machine could give. So one that uses a fifth of the other's cores is never slow, whatever its probes say. Disk and network have fixed bounds,
since their capacity is unknown. Reading every process's use costs something, so it is done only while the leader is outpaced.

**The report's "once in five minutes"** would leave a second, real fault alone. So only a primary that was well as soon as it had given way holds back: that is what a load that follows the leader looks like.

The figures ride behind the offer, where an earlier release does not read. The way out is the handover's, so sessions are drained and unlogged rows keep the leader.

## Tried against it

| | Changes of leader |
|---|--:|
| Four clusters under pgbench and 30 busy loops on two cores of a machine at a load of 90, for 150 s. Latencies of 0.3 to 1.1 s | 0 |
| Each primary on a core of its own, and 60 busy backends on the leader's, for 90 s. Latency 2 s | 0 |
| Both primaries with each of the three faults, for 18 s | 0 |

**Cost.** For each primary, 40 wake-ups, 30 polls and 4 tiny files a second, on threads that no commit uses. The probes' own thread takes 0.4% of a core.

**A wrong guess.** The first script failed for lost packets. The control had marked the waiting primary's connections, which kept their marks, so both still lost packets, and the leader rightly stayed.
