# W31: a paused primary answered stale reads

**How it showed.** The leader's machine was paused with all its clocks, and another primary committed. Reads that were sent after that got the old value.

**Cause.** A reply that needed no new log left on the lease alone, by the paused machine's own clock.

**Fix.** A reply also waits until a majority has answered something that was sent after its request came: its own record, or a round of
heartbeats. One round is under way at a time, and serves all who wait. The gate counts a round as one byte of log
([the shim's README](../../crates/pg/shim/README.md#why-the-gate-is-enough)), so no protocol changes, and a shared backend is still free at once.

**Tests.** `gateway/holding::a_lease_alone_lets_no_read_out`. In the quorum's simulation, `leader_whose_clock_stood_still` and 2,000 storms with
reads, in which primaries' clocks stand still and others jump ahead. Both notice when the rule is removed. A first version of those storms let a clock
run backwards, which the boot clock does not, and a candidate then opened ballots until the memory was gone. The simulation now bounds that loop.

**Cost.** A round trip to the safekeepers, with no sync, for each request that commits nothing, statements inside a transaction and the steps of a login included.
Mean latency in ms of `pgbench -M prepared`, before and after. These are single runs of 4 s of a debug build on an overloaded machine, so only their order of size counts.

| | On loopback | With `--ack-delay 1ms` |
|---|---|---|
| One read, 1 client | 0.07, 0.43 | 0.06, 1.6 |
| One read, 16 clients | 1.9, 3.3 | 0.36, 3.0 |
| The standard transaction, 1 client | 4.7, 6.5 | 6.6, 13 |
| The same with `-N`, 16 clients | 32, 33 | 14, 17 |

Without a majority, reads now stop at once, and not when the lease ends. The figures in `docs/benchmarks.md` are from before.

**Checked independently.** The marks, the doorbell and the rounds were read for early replies and lost wake-ups, and none was found. `latest` asks the safekeepers, and is not touched.
With two safekeepers paused, 24 kinds of request were sent, directly and through the pool, with and without TLS inside: cursors, `COPY` both ways, a notice, errors, `LISTEN`, Parse,
Describe, a pipeline after `BEGIN`, a cached sequence value, and reads after the transaction's own writes. None heard a byte in 0.6 s, and all did once one safekeeper went on.
Reads ran idle, beside writes and 300 kB records, and with a safekeeper paused, killed, or paused in turn. The longest of some 60,000 took 101 ms, on an overloaded machine. A handover
failed one read of each reader, and hung none. A paused safekeeper stood in for one whose disk hangs. The storms with reads passed 12,000 seeds.
The simulation's older storms and the pump's older test check what they did. The planted `no-lease` is still caught.
