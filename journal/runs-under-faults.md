# Under faults

What [the fault harness](../crates/test/chaos/README.md) found when it checked [the promises](../docs/promises.md), and how long
each fault interrupted service. The newest runs are those of [the promise check](#the-promise-check).

## On one machine

61 clusters ran for 175 minutes in all, through 2,778 faults of 40 kinds. That is besides 140 minutes and 2,719 faults
[on earlier code](24-the-promises-under-fire.md), and [the repeat below](#after-the-last-fixes).
The figures here are from the first 52: 149 minutes, 2,386 faults, 11.8 million acknowledged transactions and
766,000 analytic queries. No commit was lost and no answer was wrong. One cluster did
not recover, and a fault that was aimed at a known weak spot gave wrong answers. [Both are mended](49-what-the-new-faults-found.md).

- The code changed meanwhile. Of the 52, 30 had changes of the safekeepers; 19 had pages rebuilt from Parquet; 15 had
  deletion and handovers; 12 had the pool.
- The machine was shared, with a load of 60 to 250 on 32 cores, and this was the development build. Clients offered
  3,000 or 4,000 transactions a second, and 1,330 were acknowledged on average, outages included.

To repeat it: `make chaos MINUTES=150`.

### What faults cost

The longest silence of an episode in seconds, p50 / maximum: the time in which no client got a commit through the
gateway, or an answer at `latest`. It includes the time that the fault lasted, usually up to 4 s and at times 45.
The lease is 1 s. Each cell has only 1 to 13 episodes, those in which the fault came alone; an empty one has none.

**Commits**

| | Leader | Waiting primary | Safekeeper | Pageserver | Query node | Gateway | Store |
|---|--:|--:|--:|--:|--:|--:|--:|
| `BlackHole` | 2.5 / 3.3 | | 0.05 / 0.05 | 0.08 / 0.08 | | 19.9 / 19.9 | 0.04 / 0.04 |
| `ClockJump` | 0.03 / 0.07 | 0.05 / 0.20 | 0.04 / 0.08 | 0.04 / 0.11 | 0.03 / 0.04 | 0.04 / 0.04 | 0.02 / 0.72 |
| `Delay` | 0.32 / 0.79 | 0.02 / 0.03 | 0.06 / 0.06 | 0.02 / 0.03 | 0.03 / 0.05 | | 0.12 / 0.12 |
| `EmptyDisk` | 1.8 / 3.1 | | 0.06 / 0.09 | 0.03 / 0.08 | 0.03 / 0.05 | | |
| `FailedSync` | 0.04 / 0.18 | | 0.04 / 0.04 | 0.04 / 0.05 | 0.05 / 0.23 | | 0.03 / 0.24 |
| `FlippedBits` | 1.8 / 2.3 | | 0.04 / 0.08 | 0.06 / 0.93 | 0.02 / 0.04 | | |
| `FlippedBitsAnywhere` | 1.6 / 2.0 | | | | 0.04 / 0.04 | | |
| `FullDisk` | | | | 0.03 / 0.15 | 0.04 / 0.05 | | 0.03 / 0.03 |
| `HungDisk` | 0.15 / 2.4 | | 0.06 / 0.30 | 0.02 / 0.02 | 0.04 / 0.07 | | 0.02 / 0.03 |
| `Isolation` | 1.9 / 2.3 | 0.05 / 0.08 | 0.08 / 0.08 | 0.03 / 0.08 | 0.04 / 0.05 | | |
| `Kill` | 1.6 / 2.1 | 0.05 / 0.05 | 0.06 / 0.12 | 0.04 / 0.08 | 0.05 / 0.13 | 2.3 / 11.3 | 0.03 / 0.09 |
| `Loss` | 0.38 / 1.5 | 0.07 / 0.07 | 0.01 / 0.04 | 0.03 / 0.06 | 0.03 / 0.05 | 0.12 / 0.12 | |
| `LostReplies` | 0.27 / 0.59 | | 0.03 / 0.04 | 0.05 / 0.05 | | | 0.03 / 0.46 |
| `NoSpace` | 1.3 / 11.4 | | 0.05 / 0.09 | 0.04 / 0.54 | 0.04 / 0.11 | | 0.04 / 0.09 |
| `OldDisk` | 1.9 / 2.2 | | 0.04 / 0.09 | 0.06 / 0.08 | 0.18 / 0.41 | | |
| `OneWayPartition` | 2.8 / 3.3 | 0.04 / 0.04 | 0.03 / 0.70 | 0.03 / 0.30 | 0.03 / 0.17 | | 0.03 / 0.05 |
| `PartialPartition` | 0.63 / 2.1 | | 0.05 / 0.90 | 0.02 / 0.07 | 0.04 / 0.04 | | 0.02 / 0.15 |
| `Pause` | 1.8 / 2.5 | 0.04 / 0.06 | 0.04 / 0.80 | 0.04 / 0.06 | 0.03 / 0.06 | 1.5 / 2.8 | 0.05 / 0.15 |
| `Resets` | | 0.02 / 0.04 | 0.04 / 0.11 | 0.06 / 0.07 | | | |
| `Restart` | 1.7 / 3.1 | 0.02 / 0.04 | 0.03 / 0.05 | 0.05 / 0.49 | 0.03 / 0.08 | 0.21 / 0.21 | 0.06 / 0.11 |

**`latest`**

| | Leader | Waiting primary | Safekeeper | Pageserver | Query node | Gateway | Store |
|---|--:|--:|--:|--:|--:|--:|--:|
| `BlackHole` | 1.1 / 1.1 | | 0.17 / 0.20 | 0.20 / 0.20 | | 0.23 / 0.23 | 0.09 / 0.09 |
| `ClockJump` | 0.08 / 0.20 | 0.09 / 0.67 | 0.11 / 0.40 | 0.11 / 0.22 | 0.10 / 0.39 | 0.09 / 0.09 | 0.07 / 0.10 |
| `Delay` | 0.76 / 0.93 | 0.04 / 0.07 | 0.10 / 0.17 | 0.17 / 0.79 | 0.14 / 0.49 | | 0.78 / 0.78 |
| `EmptyDisk` | 1.1 / 1.2 | | 0.12 / 0.64 | 0.27 / 1.8 | 0.25 / 1.1 | | |
| `FailedSync` | 0.38 / 0.52 | | 0.19 / 0.52 | 0.24 / 0.48 | 0.14 / 0.92 | | 0.19 / 0.45 |
| `FlippedBits` | 0.59 / 1.0 | | 0.10 / 0.78 | 0.15 / 0.51 | 0.10 / 0.50 | | |
| `FlippedBitsAnywhere` | 1.1 / 1.1 | | | | 0.08 / 0.08 | | |
| `FullDisk` | | | | 0.21 / 1.1 | 0.24 / 4.0 | | 0.39 / 0.39 |
| `HungDisk` | 0.06 / 0.21 | | 0.07 / 0.09 | 0.09 / 0.19 | 0.77 / 2.0 | | 0.08 / 1.4 |
| `Isolation` | 1.1 / 1.1 | 0.05 / 1.3 | 0.10 / 0.10 | 0.14 / 0.46 | 0.07 / 0.10 | | |
| `Kill` | 1.1 / 1.1 | 0.16 / 0.27 | 0.46 / 0.59 | 0.16 / 1.4 | 0.27 / 44.0 | 0.13 / 0.17 | 0.20 / 5.5 |
| `Loss` | 0.63 / 1.1 | 0.07 / 0.07 | 0.04 / 0.19 | 0.08 / 0.41 | 0.74 / 1.3 | 0.13 / 0.13 | |
| `LostReplies` | 0.23 / 0.68 | | 0.10 / 1.2 | 0.73 / 0.73 | | | 0.12 / 0.56 |
| `NoSpace` | 0.09 / 0.21 | | 0.29 / 0.61 | 0.13 / 0.50 | 0.16 / 5.5 | | 0.14 / 0.51 |
| `OldDisk` | 1.0 / 1.1 | | 0.12 / 1.2 | 0.17 / 0.51 | 2.5 / 3.6 | | |
| `OneWayPartition` | 2.0 / 2.1 | 0.10 / 0.10 | 0.07 / 0.54 | 0.08 / 0.18 | 0.27 / 0.64 | | 0.09 / 0.14 |
| `PartialPartition` | 0.60 / 1.1 | | 0.12 / 1.0 | 0.56 / 0.82 | 0.11 / 0.11 | | 0.19 / 0.98 |
| `Pause` | 1.1 / 1.3 | 0.14 / 0.18 | 0.09 / 0.65 | 0.13 / 0.55 | 0.48 / 3.1 | 0.26 / 0.28 | 0.14 / 0.32 |
| `Resets` | | 0.07 / 0.09 | 0.11 / 0.25 | 0.21 / 0.44 | | | |
| `Restart` | 0.98 / 1.1 | 0.03 / 0.12 | 0.14 / 0.23 | 0.11 / 0.69 | 0.09 / 1.8 | 0.16 / 0.16 | 0.25 / 0.36 |

**The other faults.** [`kinds.rs`](../crates/test/chaos/src/faults/kinds.rs) says what they are.

| | Episodes | Commits | once healed | `latest` | once healed |
|---|--:|--:|--:|--:|--:|
| `ColdStart` | 13 | 2.2 / 6.3 | 1.5 / 2.3 | 2.1 / 5.7 | 1.2 / 3.6 |
| `Compaction` | 26 | 0.03 / 0.16 | 0.02 / 0.06 | 0.12 / 0.93 | 0.04 / 0.33 |
| `FailingStore` | 16 | 0.05 / 0.22 | 0.02 / 0.09 | 0.13 / 0.51 | 0.06 / 0.26 |
| `FailoverInFailover` | 24 | 4.8 / 6.3 | 0.55 / 1.6 | 1.1 / 1.4 | 0.06 / 0.22 |
| `Handover` | 2 | 1.1 / 1.1 | 0.34 / 0.52 | 0.16 / 0.25 | 0.05 / 0.07 |
| `HiddenRollback` | 11 | 6.7 / 8.3 | 2.4 / 3.3 | 4.7 / 6.0 | 1.3 / 1.6 |
| `KillEverything` | 13 | 3.0 / 5.5 | 1.9 / 2.2 | 2.2 / 14.2 | 0.92 / 11.5 |
| `KillProcess` | 9 | 1.5 / 2.5 | 0.31 / 1.6 | 0.24 / 1.1 | 0.06 / 0.35 |
| `LoneWitness` | 16 | 6.4 / 7.3 | 2.1 / 2.7 | 5.5 / 7.4 | 1.3 / 2.4 |
| `LyingStore` | 6 | 0.04 / 0.07 | 0.02 / 0.07 | 0.13 / 0.68 | 0.06 / 0.68 |
| `MajorityCannotSync` | 15 | 1.6 / 3.7 | 0.25 / 0.31 | 1.9 / 3.8 | 0.34 / 0.68 |
| `MajorityCrash` | 6 | 2.7 / 11.7 | 0.02 / 0.04 | 2.7 / 11.1 | 0.06 / 0.15 |
| `PauseProcess` | 4 | 0.03 / 2.3 | 0.01 / 0.72 | 0.08 / 0.79 | 0.04 / 0.05 |
| `QuietDeposal` | 22 | 2.3 / 5.4 | 0.01 / 0.05 | 0.08 / 0.25 | 0.04 / 0.06 |
| `Replacement` | 11 | 0.05 / 0.14 | 0.01 / 0.14 | 0.13 / 0.52 | 0.03 / 0.37 |
| `Resize` | 8 | 0.04 / 0.26 | 0.02 / 0.06 | 0.11 / 0.77 | 0.04 / 0.60 |
| `SlowStore` | 8 | 0.04 / 0.45 | 0.02 / 0.06 | 0.12 / 0.39 | 0.08 / 0.37 |
| `Split` | 9 | 1.0 / 12.9 | 0.02 / 1.1 | 3.1 / 38.9 | 0.05 / 1.2 |
| `StalledStore` | 6 | 0.03 / 0.05 | 0.01 / 0.04 | 0.10 / 0.46 | 0.05 / 0.09 |
| `StrandedLeader` | 3 | 4.8 / 5.0 | 0.01 / 0.01 | 0.08 / 0.09 | 0.04 / 0.05 |
| Several at once | 650 | 0.66 / 41.7 | 0.02 / 18.5 | 0.54 / 46.2 | 0.06 / 20.4 |

The hidden rollbacks include 4 s in which the cluster must wait.

### The outliers

The second and the third were reproduced, and are mended. The third episode then took 2.9 s. The other causes are read from the plans and the histories.

| Silence | Cause |
|---|---|
| Up to 46 s, as long as the fault | The only gateway or the only query node is down, or no majority can be reached. A query node that is cut off from the safekeepers or a shard refuses `latest` |
| 19 s after `BlackHole` of the gateway | All its connections to the primary died without a reset. The clients gave up after 20 s, before the harness's stand-in for TCP's timeout. Such connections are now found: at most 2.7 s once healed, in 14 episodes ([journal 60](60-connections-that-die-silently.md)) |
| 11 s at `NoSpace` of the leader | An earlier `BlackHole` had left its successor with dead connections to both pageservers, and those were given up only after 10 s of silence. It is 3 s now |
| 12 s for commits and 20 s for `latest`, after `ColdStart`; 11 s for `latest` after `KillEverything` | With empty caches and a store that takes 2 to 5 s, nodes start with several requests in a row |
| 5 s for `latest` when a query node's disk is full | Its tail had to spill, and it waited until it could. [Mended for `ENOSPC`](#with-large-jobs-on-separate-vms) |

## On separate machines

Ten VMs with one role each, set up by [`tidemark deploy`](../docs/deploying.md), in three zones 2 ms apart, with TLS between
them. An eleventh ran `chaos record`, which offered 4,000 transactions a second. Traffic went through tunnels, so this
says little about speed. After each history, `pg_amcheck` and `tidemark verify` passed.

| History | Acknowledged | Analytic queries | Violations |
|---|--:|--:|--:|
| Power, partitions, clocks, full disks, loss: 403 s, before the pool | 1,178,185 | 32,177 | 0 |
| Much the same: 313 s, with every session pooled | 562,974 | 25,338 | 0 |
| Destroyed machines: 570 s, with every session pooled | 1,236,168 | 48,116 | 0 |

A loss of power dropped all unsynced writes. Silences of less than 0.5 s are not counted. Nor are those of 0.5 to 3 s
that came every 45 s, when the load's own `VACUUM FULL` held its lock.

| Fault | Lasted, s | No commit, s | No `latest`, s |
|---|--:|--:|--:|
| Power, on one safekeeper or the store | 1 to 3 | none | none |
| Power, on two safekeepers | 3 | 3.4 to 3.5 | 3.4 to 3.5 |
| Power, on all three (6 times) | 1 to 2 | 1.4 to 2.6 | 1.5 to 2.6 |
| Power, on a zone with the leader | 3 | 1.9 to 2.3 | 1.1; 3.5 if it had the query node |
| Power, on the zone with the gateway and the store | 3 | 3.5 | none |
| Power, on everything (4 times) | 2 to 3 | 5.0 to 5.8 | 4.5 to 5.0 |
| The leader's zone cut off, both ways or one | 8 | 1.7 to 2.0 | 1.2; 8.5 if it had the query node |
| The leader cut off from the gateway | 10 | 4.7 to 4.8 | none |
| All zones cut off from each other | 8 | 9.1 to 11.8 | 8.3 to 8.5 |
| A zone's clocks set by two days, either way, and back | 8 | none | none |
| A zone's disks really full | 10 to 12 | up to 1.0 | none |
| A zone losing 10% of its packets | 10 | up to 1.4 | none |
| A safekeeper destroyed, and replaced under a new name in 2 s | | none | none |
| Another destroyed with a pageserver, and both brought back empty | | none | none |
| The leader destroyed, once with a pageserver | | 1.7 to 2.4 | 1.1 |
| The only query node destroyed, until a new VM was up | | none | 41.9 |

## After the last fixes

Checked independently, with new seeds, the release build, and 4,000 transactions a second offered to each cluster beside its analysts.
On one machine, three clusters ran at once, with a load of up to 95 on 32 cores. Rates include the outages.

| Code | Where | Clusters | Minutes | Faults | Acknowledged | A second | Violations |
|---|---|--:|--:|--:|--:|--:|--:|
| 77fcd26 | One machine | 8 | 21 | 352 | 1,578,835 | 1,240 | **1** |
| 05e5d9c | One machine | 9 | 27 | 485 | 2,200,436 | 1,370 | 0 |
| 05e5d9c | Separate VMs: power, partitions, clocks, full disks, loss | 1 | 6.7 | 23 | 1,179,804 | 2,930 | 0 |
| bd3c423, the last | One machine | 10 | 24 | 434 | 2,331,812 | 1,600 | 0 |
| bd3c423 | Separate VMs: power and partitions | 1 | 3.6 | 12 | 578,220 | 2,680 | 0 |

No commit was lost, no answer was wrong, and every cluster recovered. The violation was a crash that no client saw: a leader
handed over while its disk hung, and a backend outlived its directory and panicked. 05e5d9c has that bug too, though its
seeds missed it: six replays of the episode gave four panics. bd3c423 [mends it](49-what-the-new-faults-found.md),
and 18 replays gave none. The replays are not in the table.

Still there: when all the gateway's connections die without a reset, commits stop until the clients give up. Two such
episodes on 77fcd26 had none for 17 and 18 s after they were healed.

## With large jobs, on separate VMs

Checked independently, with new seeds and the development build. Each cluster had a VM of 8 cores to itself and its clients, and 13 to 19 ran side by
side. Each was offered 4,000 transactions a second beside its analysts, which kept most VMs saturated; their processors may differ by a factor of 2. Rates
include the outages. Of the 95 clusters, 39 had two or three shards, 43 two query nodes, 55 every session pooled, and 18 a store that takes 2 to 5 s.

| Code | What | Clusters | Minutes | Faults | Jobs | Acknowledged | A second | Analytic queries | Failed |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 8229844 | Faults | 29 | 84 | 1,468 | | 11,831,250 | 2,360 | 535,219 | **1** |
| 8229844 | Faults and [jobs](../crates/test/chaos/README.md#the-jobs) | 36 | 101 | 880 | 450 | 14,056,124 | 2,310 | 681,770 | 0 |
| 8229844 | Cold starts on a slow store; a query node's full disk | 12 | 31 | 434 | | 5,505,726 | 2,920 | 114,447 | 0 |
| 652e243 | Faults and jobs | 18 | 51 | 541 | 272 | 6,450,541 | 2,130 | 378,351 | 0 |

No commit was lost and no answer was wrong. The failure, seed 903000, was the scenario's own. `LoneWitness` kept a whole shard from the WAL and waited
for a commit, while on a cache of 8 MB every writer was waiting for that shard's pages. It now begins again when that happens. About 130 clusters
on earlier commits of the same day had one failure of that kind, and [one violation](#a-bystander-on-a-small-disk).

**Beside a job that ran alone.** The longest wait of an episode in seconds, p50 / maximum. The first three columns are a bystander's, and the
last is for `latest` of the job's own table, from its end. In 256 of the 261 episodes no commit and no `latest` of the bystander's took a second.
The other five were all on a slow store with 64 MB of disk for a pageserver. At an interval of 10 s, the cuts were asked for.

| Job | Episodes | A commit | `latest` | A cut | The job's table |
|---|--:|--:|--:|--:|--:|
| `BulkLoad` | 32 | 0.07 / 0.43 | 0.15 / 2.0 | 3.2 / 19.9 | 0.15 / 0.39 |
| `BulkUpdate` | 38 | 0.07 / 0.42 | 0.14 / 4.8 | 2.9 / 20.6 | 0.14 / 0.69 |
| `BulkUpdateOfReceipts` | 26 | 0.09 / 0.70 | 0.24 / 0.74 | 3.0 / 6.3 |  |
| `CreateIndexConcurrently` | 8 | 0.13 / 0.34 | 0.16 / 0.31 | 2.9 / 4.8 |  |
| `CreateTableAs` | 11 | 0.06 / 0.30 | 0.21 / 0.38 | 2.9 / 33.8 | 0.23 / 3.1 |
| `HeldDump` | 14 | 0.06 / 0.20 | 0.12 / 0.34 | 2.8 / 5.3 |  |
| `HostileStatement` | 31 | 0.09 / 0.23 | 0.17 / 0.43 | 3.0 / 25.5 |  |
| `HostileValue` | 22 | 0.07 / 0.44 | 0.11 / 0.53 | 2.8 / 13.0 |  |
| `KillPublisher` | 19 | 0.06 / 0.46 | 0.15 / 0.28 | 2.3 / 5.7 |  |
| `KillWorkers` | 24 | 0.05 / 1.2 | 0.13 / 2.7 | 3.7 / 32.9 |  |
| `Subtransactions` | 14 | 0.06 / 3.4 | 0.32 / 3.9 | 4.7 / 22.6 | 0.27 / 11.6 |
| `TemporaryTables` | 14 | 0.06 / 0.75 | 0.20 / 0.84 | 2.8 / 5.9 |  |
| `VacuumFull` | 8 | 0.08 / 0.66 | 0.12 / 0.25 | 2.5 / 3.8 |  |

**The faults**, as above, without the third row's clusters. "Another" is any node but the leader, the only gateway and an only query node included.

| Fault | Episodes | Commits | once healed | `latest` | once healed |
|---|--:|--:|--:|--:|--:|
| `BlackHole` of another | 5 | 0.01 / 0.01 | 0.01 / 0.01 | 0.07 / 5.8 | 0.06 / 5.3 |
| `BlackHole` of the leader | 2 | 1.4 / 1.4 | 0.00 / 0.23 | 0.06 / 1.1 | 0.02 / 0.06 |
| `ClockJump` of another | 10 | 0.01 / 1.4 | 0.01 / 1.4 | 0.07 / 0.14 | 0.03 / 0.07 |
| `ClockJump` of the leader | 5 | 0.01 / 0.32 | 0.01 / 0.01 | 0.08 / 0.14 | 0.04 / 0.04 |
| `ColdStart` | 15 | 1.5 / 10.1 | 1.2 / 10.1 | 1.1 / 10.5 | 0.81 / 10.5 |
| `Compaction` | 16 | 0.01 / 1.1 | 0.00 / 0.01 | 0.08 / 0.15 | 0.03 / 0.05 |
| `Delay` of another | 11 | 0.01 / 0.76 | 0.01 / 0.03 | 0.10 / 6.6 | 0.05 / 0.48 |
| `Delay` of the leader | 1 | 1.9 / 1.9 | 0.13 / 0.13 | 1.5 / 1.5 | 0.16 / 0.16 |
| `EmptyDisk` of another | 14 | 0.01 / 0.13 | 0.01 / 0.01 | 0.07 / 1.2 | 0.05 / 0.15 |
| `FailedSync` of another | 9 | 0.01 / 0.04 | 0.01 / 0.02 | 0.07 / 0.09 | 0.05 / 0.08 |
| `FailedSync` of the leader | 5 | 0.01 / 0.39 | 0.01 / 0.01 | 0.07 / 0.20 | 0.03 / 0.06 |
| `FailingStore` | 13 | 0.01 / 0.02 | 0.01 / 0.01 | 0.06 / 0.13 | 0.03 / 0.07 |
| `FailoverInFailover` | 13 | 2.5 / 5.0 | 0.22 / 0.36 | 1.1 / 1.2 | 0.05 / 0.07 |
| `FlippedBitsAnywhere` of another | 3 | 0.01 / 0.01 | 0.01 / 0.01 | 0.70 / 0.72 | 0.44 / 0.55 |
| `FlippedBitsAnywhere` of the leader | 3 | 1.5 / 1.6 | 1.4 / 1.4 | 1.1 / 1.1 | 0.95 / 1.00 |
| `FlippedBits` of another | 18 | 0.01 / 0.02 | 0.01 / 0.01 | 0.07 / 0.29 | 0.04 / 0.15 |
| `FlippedBits` of the leader | 3 | 1.3 / 1.4 | 1.2 / 1.3 | 1.1 / 1.1 | 0.94 / 0.97 |
| `FullDisk` of another | 7 | 0.01 / 0.11 | 0.01 / 0.05 | 0.10 / 0.30 | 0.05 / 0.26 |
| `Handover` | 20 | 0.38 / 0.80 | 0.19 / 0.50 | 0.07 / 0.10 | 0.05 / 0.07 |
| `HiddenRollback` | 7 | 5.7 / 6.0 | 1.6 / 1.8 | 4.2 / 4.3 | 1.2 / 1.3 |
| `HungDisk` of another | 10 | 0.01 / 0.10 | 0.00 / 0.01 | 0.06 / 0.33 | 0.04 / 0.06 |
| `HungDisk` of the leader | 1 | 2.0 / 2.0 | 0.00 / 0.00 | 0.13 / 0.13 | 0.12 / 0.12 |
| `Isolation` of another | 12 | 0.01 / 1.1 | 0.01 / 0.01 | 0.06 / 0.52 | 0.04 / 0.09 |
| `Isolation` of the leader | 4 | 1.4 / 1.6 | 0.01 / 0.05 | 1.1 / 1.1 | 0.04 / 0.05 |
| `KillEverything` | 6 | 2.1 / 2.4 | 1.4 / 1.6 | 1.8 / 2.0 | 1.1 / 1.2 |
| `KillProcess` | 4 | 0.42 / 1.4 | 0.00 / 1.1 | 0.06 / 1.1 | 0.04 / 0.79 |
| `Kill` of another | 20 | 0.01 / 5.9 | 0.01 / 0.15 | 0.07 / 4.7 | 0.05 / 0.35 |
| `Kill` of the leader | 5 | 1.4 / 1.7 | 0.19 / 0.96 | 1.0 / 1.5 | 0.06 / 0.64 |
| `LoneWitness` | 7 | 5.7 / 5.8 | 1.6 / 1.7 | 4.6 / 6.9 | 1.2 / 1.6 |
| `Loss` of another | 7 | 0.01 / 0.53 | 0.01 / 0.01 | 0.20 / 0.65 | 0.06 / 0.12 |
| `LostReplies` of another | 8 | 0.01 / 0.11 | 0.00 / 0.01 | 0.06 / 19.9 | 0.04 / 0.24 |
| `LostReplies` of the leader | 5 | 0.66 / 0.91 | 0.01 / 0.02 | 0.40 / 0.61 | 0.03 / 0.03 |
| `LyingStore` | 6 | 0.01 / 0.36 | 0.01 / 0.01 | 0.21 / 4.5 | 0.02 / 0.29 |
| `MajorityCannotSync` | 14 | 0.95 / 3.9 | 0.05 / 0.09 | 0.94 / 4.0 | 0.09 / 0.16 |
| `MajorityCrash` | 11 | 2.4 / 12.0 | 0.01 / 0.16 | 2.4 / 11.7 | 0.03 / 0.06 |
| `NoSpace` of another | 13 | 0.01 / 0.04 | 0.01 / 0.04 | 0.07 / 0.46 | 0.04 / 0.06 |
| `NoSpace` of the leader | 6 | 0.50 / 1.7 | 0.00 / 0.00 | 0.10 / 0.60 | 0.02 / 0.03 |
| `OldDisk` of another | 21 | 0.01 / 0.21 | 0.01 / 0.01 | 0.08 / 4.1 | 0.05 / 0.26 |
| `OldDisk` of the leader | 5 | 1.5 / 1.6 | 0.01 / 0.94 | 1.1 / 1.1 | 0.06 / 0.45 |
| `OneWayPartition` of another | 14 | 0.02 / 10.4 | 0.01 / 0.03 | 0.08 / 10.1 | 0.06 / 0.17 |
| `OneWayPartition` of the leader | 2 | 1.3 / 2.5 | 0.00 / 0.02 | 1.1 / 2.0 | 0.02 / 0.04 |
| `PartialPartition` of another | 7 | 0.01 / 2.0 | 0.01 / 0.01 | 0.07 / 0.49 | 0.06 / 0.06 |
| `PartialPartition` of the leader | 5 | 1.6 / 40.5 | 0.09 / 0.37 | 0.90 / 1.1 | 0.04 / 0.07 |
| `PauseProcess` | 8 | 0.01 / 1.4 | 0.01 / 0.08 | 0.05 / 1.1 | 0.03 / 0.05 |
| `Pause` of another | 19 | 0.01 / 1.6 | 0.01 / 0.01 | 0.06 / 1.3 | 0.04 / 0.07 |
| `Pause` of the leader | 5 | 1.4 / 1.6 | 0.01 / 0.24 | 1.1 / 1.1 | 0.03 / 0.08 |
| `QuietDeposal` | 24 | 1.9 / 2.2 | 0.01 / 0.19 | 0.07 / 0.27 | 0.04 / 0.09 |
| `Replacement` | 10 | 0.01 / 0.06 | 0.00 / 0.01 | 0.06 / 0.11 | 0.03 / 0.04 |
| `Resets` of another | 6 | 0.01 / 0.01 | 0.01 / 0.01 | 0.07 / 3.7 | 0.04 / 0.11 |
| `Resets` of the leader | 4 | 0.58 / 1.5 | 0.01 / 0.31 | 0.60 / 1.1 | 0.02 / 0.06 |
| `Resize` | 18 | 0.01 / 0.02 | 0.00 / 0.01 | 0.06 / 0.10 | 0.03 / 0.05 |
| `Restart` of another | 14 | 0.01 / 0.22 | 0.01 / 0.01 | 0.07 / 2.7 | 0.03 / 0.71 |
| `Restart` of the leader | 5 | 1.5 / 1.6 | 0.01 / 1.2 | 1.1 / 1.1 | 0.06 / 0.79 |
| `SlowStore` | 4 | 0.01 / 0.29 | 0.01 / 0.01 | 0.07 / 0.18 | 0.02 / 0.04 |
| `Split` | 10 | 0.87 / 3.0 | 0.01 / 0.05 | 0.95 / 3.0 | 0.04 / 0.10 |
| `StalledStore` | 4 | 0.01 / 0.01 | 0.00 / 0.01 | 0.06 / 0.10 | 0.03 / 0.05 |
| `StrandedLeader` | 28 | 4.3 / 4.6 | 0.01 / 0.02 | 0.07 / 0.14 | 0.03 / 0.06 |
| Several at once | 544 | 0.44 / 41.1 | 0.01 / 2.1 | 0.20 / 40.9 | 0.04 / 11.4 |
| Several, with a job | 461 | 0.12 / 12.5 | 0.01 / 1.7 | 0.19 / 14.1 | 0.04 / 13.5 |

**The outliers.** The first four rows are from the clusters that were aimed at them. No cause was traced in these runs.

| Fault | Silence in seconds, p50 / maximum |
|---|---|
| `ColdStart` on a slow store, 12 times | Commits 1.4 / 11.1, and `latest` 1.1 / 11.2. With other faults, up to 13 once healed |
| `KillEverything` on a slow store, 15 times | Once healed, commits 1.3 / 4.3, and `latest` 4.3 / 9.0 |
| `NoSpace` of the only query node, 16 times | `latest` 0.07 / 0.18. A tail that cannot be spilled now stays in memory |
| `FullDisk` of the only query node, 14 times | `latest` 3.2 / 8.2, and at most 0.22 once healed. The node ended, at a line that it could not log; it no longer does |
| `BlackHole` of a query node | `latest` for 5 to 9 s once healed, in four episodes |
| A query node with an empty or damaged disk, on a slow store | `latest` for 11 and 13.5 s once healed |
| `PartialPartition` of the leader; `LostReplies` of another node | 40.5 s without a commit, and 19.9 s without `latest`, once each. Both ended with the fault |

## The promise check

Every run of [the black-box check](../tests/promises/README.md) since [its first 19](report-promises.md), checked independently. The 32 cores were shared
with builds and tests. The load is the least and the most at an episode's end, and "Faults" includes jobs and probes.

| Code | Seed | Shape | Load | Minutes | Faults | Acknowledged | Verdict |
|---|--:|---|--:|--:|--:|--:|---|
| fead225 | 2701 | `--disasters 3` | 29 to 66 | 3.6 | 81 | 290,676 | **P7**: the last restore left a cluster that never started. That is [C29](bugs/C29-restore-by-an-older-file.md) |
| fead225 | 2712 | `--wide --minutes 4 --rate 1000 --bulk 100000 --only lost_manifest lost_layer lost_cut lost_head moved_store` | 55 to 189 | 6.3 | 30 | 269,023 | **P9**, 10 times, by the check's own doing (1) |
| fead225 | 2702 | `--shards 2 --query-nodes 2 --retention 10 --small-cache` | 129 to 189 | 3.0 | 48 | 126,230 | held |
| fead225 | 2714 | `--wide --minutes 5 --rate 1000 --bulk 100000 --old-disks 1 --only hung_disk crash_in_replacement interrupted_command full_disk empty_store` | 86 to 180 | 5.5 | 14 | 221,475 | held |
| fead225 | 2703 | default | 80 to 191 | 3.1 | 43 | 135,764 | held |
| fead225 | 2715 | `--wide --minutes 3 --rate 800 --bulk 100000 --shards 2 --query-nodes 2 --retention 20 --only lost_data_file lost_cut lost_layer` | 113 to 177 | 4.0 | 22 | 106,761 | **P34**, 1 of 1,812 queries, by PostgreSQL's doing (2) |
| fead225 | 2704 | `--slow-store --small-disk --bulk 1000000 --only bulk_update` | 131 to 181 | 3.4 | 6 | 171,082 | **P42**: 20 of a bystander's 414 `latest` were refused. That was [B1](#a-bystander-on-a-small-disk) |
| fead225 | 2717 | `--harsh --wide --minutes 8 --rate 1200 --bulk 200000 --shards 2 --small-cache --retention 30` | 79 to 176 | 7 | 89 | 244,328 | **Incomplete**: the check crashed on a folder that retention had just deleted. No final state; the rest held |
| fead225 | 2718 | `--wide --minutes 4 --rate 800 --bulk 50000 --query-nodes 2 --only interrupted_command hung_disk full_disk crash_in_replacement` | 129 to 179 | 4.0 | 10 | 120,414 | held |
| 9410660 | 2701 | `--disasters 3` | 81 to 160 | 3.2 | 61 | 152,908 | held, but it ended before the replacement that had shown C29 |
| 9410660 | 2717 | `--harsh --wide --minutes 8 --rate 1200 --bulk 200000 --shards 2 --small-cache --retention 30` | 81 to 160 | 8.1 | 110 | 318,724 | held |
| 9410660 | 2705 | `--minutes 0.15 --bulk 1000 --seconds 4 --only replace_safekeeper` | 108 to 109 | 0.2 | 2 | 9,690 | **Incomplete**: the check crashed on what the fix of C29 leaves (3). No state after the restore; the rest held |
| 9410660 | 2705 | `--minutes 0.15 --bulk 1000 --seconds 4 --only replace_safekeeper` | 86 to 94 | 0.2 | 2 | 9,192 | held, with (3) mended |
| 9410660 | 2706 | `--minutes 0.5 --bulk 1000 --seconds 2 --only replace_safekeeper` | 86 to 95 | 0.5 | 8 | 37,190 | held |
| df4205c | 2720 | `--wide --old-disks 1 --query-nodes 2 --minutes 2` | 81 to 113 | 2.3 | 48 | 139,241 | held |

No acknowledged commit was lost in these. Three runs showed the check itself to be wrong, and it was changed:

1. The new faults ask for a `checkpoint` every few seconds, and each makes a cut: 1,064 new files in a minute. P9 now allows each cut that they ask for a sixth of a minute's 1,000.
2. With `WHERE c = 2`, `GROUP BY ROLLUP (c)` and `ORDER BY c NULLS FIRST`, the row store put the NULL last, and so does stock PostgreSQL 15.20. The query node sorted as it was told.
   The generator now hides such a filter from PostgreSQL's planner.
3. After a restore by a file from before a replacement, the cluster goes on with that file's safekeepers. The check now repeats the replacement, which must succeed.
   A file most of whose safekeepers are gone must be refused.

The new faults and requests were also run on the code that had the known bugs, to see that they catch some:

| Code | Seed | Shape | Load | Minutes | Faults | Acknowledged | Verdict |
|---|--:|---|--:|--:|--:|--:|---|
| a6a0212 | 2711 | `--wide --minutes 4 --rate 600 --bulk 100000 --only hung_disk crash_in_replacement interrupted_command full_disk empty_store` | 32 to 46 | 3.0 | 3 | 34,865 | **P7** after the empty store (L13), which ended it; **P39** (W1); **P54** (W11). The first generator of queries found nothing in 1,057 |
| a6a0212 | 2713 | `--wide --minutes 1.5 --rate 300 --bulk 50000 --only lost_manifest` | 129 to 151 | 3.4 | 2 | 60,357 | **P34**, 2 of 2,624 queries; **P39** and **P94**, by DuckDB (W1); **P54** (W11). P68 then took a manifest that was only named (C5), and is stricter since |
| a6a0212 | 2716 | `--minutes 1.2 --rate 500 --bulk 50000 --old-disks 1 --only crash_in_replacement hung_disk` | 111 to 159 | 1.2 | 5 | 11,289 | **P77** and **P21** (L2); **P81** (C8) |
| a6a0212 | 2719 | `--minutes 1.5 --rate 300 --bulk 50000 --only lost_layer lost_manifest moved_store lost_cut` | 83 to 142 | 6.4 | 4 | 117,333 | **P68** (C5) |

Beside those, `chaos run --jobs --seed 280101 --minutes 12` on df4205c, at a load of 70 to 100, found no violation in seeds 280101 to 280104. The longest wait
for a commit was 41 s, under several faults at once. `storage/stress.py` was clean on seeds 9101 and 9102, with an earlier build.

On c7f14b3, beside the whole test suite, the promise check held with seed 2802 (`--shards 2 --disasters 2`, 256,619 acknowledged). Seed 2801 (`--minutes 4 --harsh --wide --rate 1000
--bulk 100000`, 180,657 acknowledged) broke **P92** once: that is [B23](bugs/B23-handover-run-again-at-once.md).
With its fix, a debug build held through three minutes of `--only interrupted_command --rate 500 --bulk 50000` on the same seed, with 70 checks of P92.

The check was then run on the next fixes, with the new faults of `--harsher`. The bugs are in [the list](../tests/bugs/README.md#found-since).

| Code | Seed | Shape | Load | Minutes | Faults | Acknowledged | Verdict |
|---|--:|---|--:|--:|--:|--:|---|
| df0b6ec, debug | 290391 | `--minutes 2 --rate 100 --bulk 5000 --query-nodes 2 --only seen_ids planned_stop listed_pids interrupted_import frozen_clock` | 71 to 233 | 2.8 | 5 | 15,246 | **P97**, by the check's own doing (4) |
| df0b6ec, debug | 290392 | `--minutes 3 --rate 100 --bulk 5000 --only damaged_safekeeper full_store_disk power_loss hung_store_disk` | 71 to 226 | 3.1 | 4 | 14,476 | held, once the judge no longer crashed on an outside read that had failed |
| df0b6ec, debug | 290393 | `--minutes 3 --rate 100 --bulk 5000 --wide --only lost_log lost_deletion_vector withdrawn_in_a_pause` | 71 to 140 | 2.8 | 3 | 16,466 | **Incomplete**: the check failed to preload its clocks, and left the node cut off. So **P7**, **P30** and **P86** |
| df0b6ec, debug | 290394 | `--minutes 2 --rate 100 --bulk 5000 --only seen_ids interrupted_import damaged_safekeeper` | 154 to 201 | 2.5 | 6 | 14,707 | held |
| df0b6ec, debug | 290393 | `--minutes 2 --rate 100 --bulk 5000 --wide --only lost_log lost_deletion_vector withdrawn_in_a_pause` | 148 to 162 | 2.4 | 3 | 14,515 | **P7**: 120 s after a lost deletion vector, its table could not be read. That is B24 |
| df0b6ec, debug | 290395 | `--minutes 2.5 --rate 100 --bulk 5000 --query-nodes 2 --only withdrawn_in_a_pause withdrawn_rights` | 120 to 179 | 2.8 | 3 | 17,635 | **P61**: a node that was paused with its clocks honoured a revoked grant. That is S11 |
| df0b6ec, debug | 290396 | `--minutes 2 --rate 100 --bulk 5000 --only lost_log frozen_clock` | 120 to 187 | 2.4 | 8 | 13,715 | held |
| 9f048a2 | 290301 | default | 129 to 202 | 3.1 | 66 | 83,687 | **P86**: 64 clients hung behind the locks of a session whose connection had been reset. That is C31 |
| 9f048a2 | 290311 | `--minutes 2.5 --rate 500 --bulk 50000 --query-nodes 2 --only seen_ids planned_stop listed_pids interrupted_import frozen_clock` | 124 to 203 | 2.6 | 7 | 56,992 | held |
| 9f048a2 | 290312 | `--minutes 4 --rate 500 --bulk 50000 --only damaged_safekeeper hung_store_disk full_store_disk power_loss` | 138 to 160 | 4.1 | 8 | 89,579 | held |
| 9f048a2 | 290305 | `--slow-store --small-disk --bulk 1000000 --only bulk_update` | 141 to 260 | 3.9 | 11 | 140,207 | held |
| 9f048a2 | 290313 | `--minutes 4 --rate 500 --bulk 50000 --wide --query-nodes 2 --only lost_log withdrawn_rights` | 176 to 391 | 7.1 | 5 | 133,693 | **P68**, 4 times, by the check's own doing (5) |
| 9f048a2 | 290302 | `--shards 2 --retention 10` | 240 to 391 | 3.0 | 52 | 50,263 | held |
| 9f048a2 | 290314 | `--harsher --without vanished_machine lost_deletion_vector withdrawn_in_a_pause withdrawn_rights --shards 2 --retention 20 --minutes 9 --rate 800 --bulk 100000` | 242 to 304 | 9.0 | 46 | 227,589 | held |
| 9f048a2 | 290303 | `--disasters 2` | 260 to 307 | 3.6 | 63 | 89,673 | held |
| 9f048a2 | 290315 | `--minutes 2 --rate 500 --bulk 50000 --only vanished_machine` | 264 to 310 | 2.2 | 8 | 25,492 | **P86**: 63 clients hung after the gateway had vanished. That is C31 too |
| 9f048a2 | 290306 | `--harsh --wide --old-disks 1 --minutes 6 --rate 1000 --bulk 100000` | 193 to 271 | 6.1 | 35 | 186,761 | **P30**: 80 s after a lost Parquet file, its changing table still could not be read, as with B24. **P32**, 8 of 177, by (6) |
| 9f048a2 | 290304 | `--slow-store --small-disk` | 209 to 271 | 3.4 | 30 | 118,783 | **P32**, 8 of 95 reads by time, by the check's own doing (6) |
| 9f048a2 | 290316 | `--minutes 5 --rate 500 --bulk 50000 --shards 2 --only planned_stop frozen_clock damaged_safekeeper power_loss` | 148 to 248 | 5.1 | 16 | 84,580 | **P32**, 7 reads by time, by (6) and a second jump |
| 9f048a2 | 290307 | `--minutes 3 --query-nodes 2 --small-cache --tls` | 188 to 255 | 3.0 | 37 | 131,737 | held |
| 9f048a2 | 290304 | `--slow-store --small-disk` | 141 to 226 | 3.2 | 30 | 155,620 | held, with (6) mended, through a second jump of the clock |

No acknowledged commit was lost in these, and no answer had wrong rows. Three times the check itself was wrong:

4. `import --database` was given a database that did not exist, which it rightly refuses.
5. The status and `restore` name lost log by its position, which is all that its object's name says. The check wanted the file's name, and now wants that position. The same history then holds.
6. The machine's wall clock jumped 28.7 s ahead, and then gained 0.2 s more, as the history shows. The check had counted back from the present to name a past instant.
   Each such answer was right for the time that was sent. The check now sends what the wall clock said at that instant, and the verdict is unchanged.

On 9f048a2, at a load of 120 to 320, `chaos run --jobs --minutes 5` found no violation in seeds 290321, 290322, 290341 and 290342, with 100 faults and 342,648 acknowledged
transactions. `storage/stress.py` was clean for three minutes each on seed 290331, and on 290332 with two shards.

The check was repeated on 22a2756, which has the fixes of B24, C31 and the first part of S11.

| Code | Seed | Shape | Load | Minutes | Faults | Acknowledged | Verdict |
|---|--:|---|--:|--:|--:|--:|---|
| 22a2756 | 290301 | default | 45 to 55 | 3.0 | 72 | 242,127 | held |
| 22a2756 | 290401 | default | 45 to 55 | 3.0 | 41 | 240,677 | held |
| 22a2756 | 290411 | `--further --minutes 4 --rate 500 --bulk 50000 --only crash_in_resize one_returns jumping_clock clean_stop interrupted_copy state_and_failover migrations long_statements` | 105 to 268 | 4.7 | 10 | 105,960 | held |
| 22a2756 | 290402 | `--shards 2 --retention 10` | 168 to 226 | 3.2 | 36 | 103,097 | held |
| 22a2756 | 290403 | `--disasters 2` | 122 to 184 | 3.2 | 62 | 123,292 | held |
| 22a2756 | 290407 | `--harsher --wide --query-nodes 2 --minutes 17 --rate 800 --bulk 100000` | 70 to 271 | 17.2 | 100 | 476,335 | held |
| 22a2756 | 290406 | `--harsh --wide --old-disks 1 --minutes 7 --rate 1000 --bulk 100000` | 104 to 150 | 7.4 | 75 | 250,299 | held |
| 22a2756 | 290408 | `--wide --minutes 3 --rate 800 --bulk 100000 --only hung_store_disk lost_deletion_vector vanished_machine` | 81 to 154 | 3.4 | 8 | 118,863 | held |
| 22a2756 | 290404 | `--slow-store --small-disk` | 72 to 173 | 3.2 | 35 | 102,060 | held |
| 22a2756 | 290405 | `--slow-store --small-disk --bulk 1000000 --only bulk_update` | 51 to 106 | 3.4 | 12 | 181,935 | held |
| 56effed with C32, debug | 290412 | `--further --wide --minutes 6 --rate 300 --bulk 20000 --only crash_in_resize one_returns jumping_clock clean_stop interrupted_copy state_and_failover migrations long_statements vanished_machine listed_pids` | 47 to 107 | 6.0 | 26 | 85,804 | held |
| 56effed with C32, debug | 290413 | `--wide --minutes 2.5 --rate 300 --bulk 20000 --only lost_data_file lost_deletion_vector lost_layer lost_cut` | 80 to 114 | 2.7 | 21 | 38,841 | held |

- A hang in the default shape was reported on 9f048a2, at a load of about 200, and its logs are lost. That fits seed 290301 above, which is C31, but cannot be proved to be that.
  The seed now holds, though at a lower load, and a seed does not fix the timing.
- Seed 290407 had every fault of `--harsher` but the store's hung disk, which 290408 had. A table with a damaged deletion vector was refused, by that name, for 9 s (B24), and a node that was paused
  with its clocks refused the withdrawn grant (S11).
- C31's fix left a hole, which a script showed and these runs did not meet: [C32](bugs/C32-a-peer-that-vanishes-before-a-reply.md).
- Change (6) was checked independently, and is as strict as before. The verdict and its 0.1 s are the same, each instant is paired with its wall clock to within 1 ms,
  no error is newly excused, and the self-test still catches P32.

On 22a2756, `chaos run --jobs --minutes 5` found no violation in seeds 290421 and 290422, with 72 faults and 556,354 acknowledged transactions.

The check was repeated on af4d9c3, which has the fixes of B26, B28, B31, C32, L3, L16 and W34. Runs this short draw only some of their option's faults.

| Code | Seed | Shape | Load | Minutes | Faults | Acknowledged | Verdict |
|---|--:|---|--:|--:|--:|--:|---|
| af4d9c3 | 290501 | `--harsh --wide --old-disks 1` | 81 to 119 | 4.0 | 22 | 195,908 | **P92**: an interrupted `restart` refused to run again. That is [B37](bugs/B37-restart-run-again.md) |
| af4d9c3 | 290502 | `--further` | 78 to 137 | 3.0 | 16 | 142,218 | held |
| af4d9c3 | 290503 | `--shards 2 --retention 10 --disasters 2` | 106 to 140 | 3.3 | 61 | 96,018 | held |
| af4d9c3 | 290504 | `--harsher` | 72 to 90 | 3.4 | 33 | 131,108 | held |
| af4d9c3 | 290505 | `--slow-store --small-disk --bulk 1000000 --only bulk_update` | 95 to 164 | 3.0 | 10 | 132,284 | held |
| With B37, debug | 290501 | `--minutes 1 --rate 300 --bulk 20000 --only interrupted_command` | 55 to 64 | 1.1 | 6 | 10,256 | P92 held, 34 times. **P9**, 5 of 8, such as 1,118 new files in a minute |
| With B37, debug | 290501 | The same, to trace it | 47 to 87 | 1.1 | 5 | 14,600 | held, with (7) mended: at most 1,416 new files in a minute |
| With B37, debug | 290501 | The same, with `status` in place of each `checkpoint` | 47 to 88 | 1.3 | 6 | 14,990 | held: at most 590, with the final checkpoints |
| A debug build, during the work on B34 | 38689 | `--slow-store --small-disk --bulk 1000000 --only bulk_update` | 88 to 120 | 3.2 | 8 | 167,952 | **P93**: a `postgres: walwriter` seemed left after `down` (8) |

Both were traced to the check, which was changed. **Neither change has been checked independently yet.**

7. `interrupted_command` asked for six checkpoints in that minute, and did not record them as the faults of (1) do. P9 speaks of the files that transcoding writes when it is behind,
   and `checkpoint` [makes a cut whatever the pace](../docs/limits.md). When the run was repeated, 1,154 of the 1,416 files were written around its six checkpoints, about 120 for
   each compacting cut, and the other cuts had 50 to 56 each. Each checkpoint now counts once, though it is run twice, and the first history then holds.
   An independent check found that allowance less strict, so **it was undone**, and that run stands as a failure of P9 as the check reads it. The runs on b7f1eee had the allowance.
8. The check compared bare pids, and printed the name that a pid had before `down`. The only postmaster had logged `database system is shut down`, which it does after it has
   reaped its WAL writer. The machine's pids had gone from 11,447 round to 7,040 in that postmaster's one minute, so the pid was most likely given out again. The history does not say to what.
   The check now compares start times too. With a pid reused on purpose, the old comparison names it, and the new one names only a live and a paused process.

On af4d9c3, `chaos run --jobs --minutes 3` found no violation in seed 290521, with 50 faults and 313,400 acknowledged transactions.

The check was repeated on b7f1eee, which has the last fixes, with (7) and (8) mended. Runs this short draw only some of their option's faults.

| Code | Seed | Shape | Load | Minutes | Faults | Acknowledged | Verdict |
|---|--:|---|--:|--:|--:|--:|---|
| b7f1eee | 290601 | `--harsh --wide --old-disks 1 --further` | 105 to 187 | 3.6 | 32 | 114,514 | held |
| b7f1eee | 290602 | `--shards 2 --retention 10 --disasters 2` | 98 to 181 | 3.6 | 68 | 106,107 | held |
| b7f1eee | 290603 | `--slow-store --small-disk --bulk 1000000 --only bulk_update` | 68 to 99 | 3.2 | 13 | 169,760 | **P42**, 1 of 2,253 requests (B38); **P59**, 2 reads (B39) |
| b7f1eee | 290604 | `--harsher` | 69 to 123 | 4.0 | 15 | 191,749 | held |

No acknowledged commit was lost in these, and no answer had wrong rows. Seed 290603 showed two bugs, which have since been traced and mended, the second in part ([B38](bugs/B38-a-bystander-beside-updates-in-a-row.md), [B39](bugs/B39-changed-rows-use-up-a-query-nodes-memory.md)):

- B38: in the twelfth update of a million rows, a bystander's `latest` was refused after 5 s, 7.7 MB of log behind. The pageservers logged, before and after, that ingest waited for layers to reach the bucket.
- B39: after that update, two reads at a position that included the updated table waited 27 and 30 s, and failed with 53200: a query node of 3 GB had used up its memory for the addresses of changed rows.
- A shorter script, `promises/updates_in_a_row_outrun_a_slow_store`, failed in one try of three.

On b7f1eee, `chaos run --jobs --minutes 3` found no violation in seed 290621, with 42 faults and 411,566 acknowledged transactions.

The check was repeated, unchanged, on 32f7df6, which has the second fix of W17, and on 3870ad8, which has those of L19 and L20 too. Runs this short draw only some of their option's faults.

| Code | Seed | Shape | Load | Minutes | Faults | Acknowledged | Verdict |
|---|--:|---|--:|--:|--:|--:|---|
| 32f7df6 | 310201 | default | 107 to 150 | 3.0 | 51 | 119,716 | held |
| 32f7df6 | 310202 | `--shards 2 --retention 10 --disasters 2` | 106 to 148 | 3.7 | 91 | 130,583 | held |
| 32f7df6 | 310203 | `--harsh --wide --old-disks 1` | 105 to 225 | 3.8 | 21 | 112,882 | held |
| 32f7df6 | 310204 | `--harsher` | 94 to 223 | 3.2 | 8 | 128,727 | held |
| 3870ad8 | 310205 | `--further` | 172 to 226 | 3.7 | 19 | 101,308 | held |
| 3870ad8 | 310206 | `--slow-store --shards 2 --retention 10 --rate 800 --bulk 100000 --only compact verify bulk_load create_table_as` | 175 to 236 | 3.0 | 84 | 111,877 | held |

- W17's fix refused no ordinary time: in these six runs 600 reads by time were answered, and the other 16 lost their connection or got 57P03, with no word of a clock.
- L20's fix deposed no uploader falsely in seed 310206, which has a slow store, a short retention and no node that fails. Each shard kept its first generation until the final restore.
  Lost objects and old disks were not run on that fix.

On 3870ad8, at a load of 114 to 165, `chaos run --jobs --minutes 4` found no violation in seeds 310301 and 310302, with 30 faults and 200,545 acknowledged transactions.

The shape that had shown B38 and B39 was run on b83a3fc, which has their fixes. No uploader was deposed.

| Code | Seed | Shape | Load | Minutes | Faults | Acknowledged | Verdict |
|---|--:|---|--:|--:|--:|--:|---|
| b83a3fc | 290603 | `--slow-store --small-disk --bulk 1000000 --only bulk_update` | 92 to 112 | 3.1 | 10 | 172,731 | held, but it ended after nine updates, and the bugs had come with the twelfth |
| b83a3fc | 310207 | The same | 87 to 117 | 3.0 | 113 | 176,531 | held, but **says nothing of large jobs**: the check rolls back one job in ten, here the load, so it updated an empty table |
| b83a3fc | 310208 | The same, with `--minutes 2` | 42 to 79 | 2.1 | 9 | 110,505 | held, through eight updates |

The check was repeated, unchanged, on c7821d9. Runs this short draw only some of their option's faults.

| Code | Seed | Shape | Load | Minutes | Faults | Acknowledged | Verdict |
|---|--:|---|--:|--:|--:|--:|---|
| c7821d9 | 310401 | `--harsh --wide --old-disks 1 --minutes 4` | 58 to 170 | 4.6 | 36 | 204,704 | held, with a lost manifest, layer and data file, an empty and a moved store, and old disks |
| c7821d9 | 290603 | `--slow-store --small-disk --bulk 1000000 --only bulk_update --minutes 6` | 110 to 134 | 6.6 | 12 | 406,331 | **P7**: 124 s after the eleventh update, its table could not be read (B55). **P86**: two reads of its past had no reply for 120 s (C39) |
| c7821d9 | 310402 | `--further --minutes 4` | 41 to 75 | 4.1 | 58 | 249,067 | held |
| c7821d9 | 310403 | `--shards 2 --retention 10 --disasters 2` | 41 to 93 | 3.3 | 62 | 179,880 | held |
| 2c1a4b8 | 310501 | default | 40 to 63 | 4.1 | 83 | 294,966 | held |
| 2c1a4b8 | 310502 | `--harsh --wide --old-disks 1 --slow-store` | 40 to 85 | 5.5 | 10 | 387,643 | held |

No answer had wrong rows, and the runs that held lost no acknowledged commit. Seed 290603 ended at its failure, so it has no final state and no verdict on P1.
P42 and P59 held in it, but B38 and B39 had come with the twelfth update, which it did not reach. See [B55](bugs/B55-an-updated-table-falls-ever-further-behind.md) and [C39](bugs/C39-a-read-of-the-past-has-no-time-limit.md).
On 2c1a4b8, at a load of 35 to 46, `chaos run --jobs --minutes 3` found no violation in seed 310503, with 44 faults and 403,093 acknowledged transactions.
B55's first script passed in its one run, and has been replaced. Its journal has three more runs of that seed, two of which broke P7 and P42.

On 25df760, `storage/stress.py` was clean for three minutes on seed 320101, with 2,641 statements, 24 compactions, 25 faults and three restores. On a debug build of ceb3d6a, which has the fixes of L21 and L22, it was clean on seed 320102 with two shards.

The check was repeated, unchanged, on 25df760. **The fixes after that commit are not in these runs**, which draw only some of their option's faults.

| Code | Seed | Shape | Load | Minutes | Faults | Acknowledged | Verdict |
|---|--:|---|--:|--:|--:|--:|---|
| 25df760 | 320201 | default | 78 to 107 | 3.2 | 39 | 161,680 | held |
| 25df760 | 320202 | `--shards 2 --retention 10 --disasters 2` | 59 to 115 | 3.5 | 97 | 161,540 | held |
| 25df760 | 320203 | `--harsh --wide --old-disks 1` | 104 to 265 | 3.5 | 20 | 81,761 | held, with a lost head, cut and layer, a moved store, and old disks |
| 25df760 | 320204 | `--harsher` | 137 to 185 | 3.0 | 11 | 89,405 | held |
| 25df760 | 320205 | `--further` | 76 to 141 | 3.1 | 47 | 130,341 | **P59**: two pooled sessions ended with 28000 after a `reset-password` ([B59](bugs/B59-a-reset-ends-pooled-sessions.md)) |

No acknowledged commit was lost in these, and no answer was wrong. At a load of 76 to 160, `chaos run --jobs --minutes 3` found no violation in seeds 320211 and 320221, with 74 faults and
471,706 acknowledged transactions. Nor did a plan that paused a query node for 16 and 35 s. That build still had [an allowance for 72000](bugs/U11-lenient-checks.md),
and none of the three used it: every such error was of a read of the past.

It was repeated again on ceb3d6a, which has the fixes of L21, L22, B57 and W40. **The fixes after that commit, B59's and W17's last among them, are not in these runs.**

| Code | Seed | Shape | Load | Minutes | Faults | Acknowledged | Verdict |
|---|--:|---|--:|--:|--:|--:|---|
| ceb3d6a | 320301 | `--slow-store --harsh --wide --old-disks 1` | 80 to 139 | 4.4 | 14 | 215,820 | held, with an empty and a moved store, and old disks. DuckDB aborted once while it could not reach the store |
| ceb3d6a | 320302 | `--shards 2 --retention 10 --disasters 2 --slow-store` | 91 to 184 | 3.6 | 45 | 132,806 | held, through two restores |
| ceb3d6a | 320303 | default | 66 to 78 | 3.0 | 61 | 121,515 | held |

On the same code, at a load of 75 to 86, `chaos run --jobs --minutes 3` found no violation in seed 320311, with 48 faults.

The other runs of seed 290603, which broke P7 and P42, are in the journals of [B55](bugs/B55-an-updated-table-falls-ever-further-behind.md) and [B62](bugs/B62-a-step-waits-for-catalog-pages.md).
Some runs on bfa5ced (seeds 3204xx, and 320205 again) were interrupted and their records lost, so they count for nothing.

The check was repeated, unchanged, on 9498a74. **The fixes after that commit are not in these runs.** Its self-test caught all 88 corruptions.

| Code | Seed | Shape | Load | Minutes | Faults | Acknowledged | Verdict |
|---|--:|---|--:|--:|--:|--:|---|
| 9498a74 | 320205 | `--further --minutes 6` | 103 to 342 | 6.3 | 36 | 68,849 | held, but it ended before the `reset-password` that had shown B59 |
| 9498a74 | 320205 | `--further --minutes 10` | 297 to 447 | 11.0 | 56 | 92,516 | held, through that reset and the pause after it. No session got 28000 |
| 9498a74 | 330101 | `--harsh --wide --old-disks 1 --minutes 9` | 154 to 334 | 10.3 | 32 | 129,801 | held, with a lost data file, layer, head and cut, a moved store, and old disks |
| 9498a74 | 330102 | `--harsher --query-nodes 2 --minutes 10` | 210 to 463 | 10.0 | 24 | 100,179 | held, with a power cut, lost log and a damaged safekeeper |
| 9498a74 | 330103 | `--shards 2 --retention 10 --disasters 2 --minutes 8` | 118 to 334 | 8.7 | 124 | 112,964 | held, through two restores |
| 9498a74 | 330104 | `--wide --query-nodes 2 --minutes 6 --only planned_stop interrupted_import lost_deletion_vector lost_manifest empty_store withdrawn_in_a_pause` | 310 to 366 | 6.4 | 5 | 60,539 | held, but it ended before the import and the deletion vector |
| 9498a74 | 330105 | `--minutes 1 --only interrupted_import` | 198 to 205 | 1.2 | 2 | 26,525 | held |

Each of the 63 promises that the check judges was exercised in at least one of these. The machine was so busy that the clients got far fewer commits than they offered.
No run drew a lost deletion vector, a frozen disk, or a full disk of the store, and the shape of seed 290603 was not run.

It was repeated, unchanged, on 21f1ecf. **Fixes after that commit are not in these runs**, which draw only some of their option's faults.

| Code | Seed | Shape | Load | Minutes | Faults | Acknowledged | Verdict |
|---|--:|---|--:|--:|--:|--:|---|
| 21f1ecf | 320205 | `--further --minutes 9` | 138 to 327 | 9.2 | 74 | 92,223 | held, through the reset that had shown B59 and the pause after it |
| 21f1ecf | 330201 | `--harsh --wide --old-disks 1 --retention 10 --minutes 7` | 158 to 299 | 7.7 | 38 | 60,131 | **P30**, 1 of 72: a read of the past was refused only after 17.9 s. That is [B75](bugs/B75-a-refusal-waits-for-the-past.md), which a6a0212 has too |
| 21f1ecf | 330202 | `--harsher --query-nodes 2 --minutes 7` | 124 to 270 | 7.2 | 41 | 89,260 | held |
| 21f1ecf | 330203 | `--shards 2 --retention 10 --disasters 2 --minutes 6` | 128 to 273 | 6.6 | 123 | 59,044 | **P59**, 2 reads, by the check's own doing (9). The rest held, through two restores |
| 21f1ecf | 330204 | `--wide --minutes 4 --only lost_deletion_vector hung_disk hung_store_disk full_store_disk` | 168 to 270 | 4.3 | 7 | 43,573 | held, with each of the four |
| 21f1ecf | 290603 | `--slow-store --small-disk --bulk 1000000 --only bulk_update --minutes 6` | 228 to 299 | 6.7 | 9 | 67,147 | held, but it ended after eight updates, before B55 and B62 had come |
| 21f1ecf | 290603 | The same, with `--minutes 10` | 144 to 224 | 11.2 | 12 | 201,414 | **P7**: 125 s after the eleventh update, its table could not be read (B55). P42 held, in 5,540 checks |

No answer had wrong rows, and no acknowledged commit was lost. The last run ended at its failure, so it has no final state and no verdict on P1. No run had a power cut, an empty store or a planned stop,
or exercised P74, P79 or P97. DuckDB aborted in three runs while it could not reach the store.

9. `restore_the_past` goes up to 100,000 bytes back from the archived log. Early in this run that was position 33,695,802, inside the transaction that makes the check's tables. On a new cluster that runs from 33,554,816 to 33,754,512,
   which is also the least position that a read of this run named. So the restored cluster and the query node were both right to say 42P01. **The check was not changed**, and can do this again.

On 21f1ecf, at a load of 128 to 258, `chaos run --jobs --minutes 6` found no violation in seeds 330211 and 330212, with 19 faults and 94,366 acknowledged transactions. At 193 to 258, `storage/stress.py` was clean for three minutes
on seed 330221, with 648 statements and five compactions.

### With shares, a followed import and a crowd

The check gained verdicts on eleven of P106 to P125, and 2,000 more connections. Its self-test caught all 135 corruptions. These runs are of 5f178e56, at loads of 100 to 220 on 32 cores.

| Seed | Shape | Minutes | Acknowledged | Verdict |
|--:|---|--:|--:|---|
| 410001 | `--shares --follow --crowd 200` | 2.3 | 170,380 | held |
| 410002 | `--crowd 2000 --shares`, two each of shards, gateways and query nodes | 2.3 | 133,060 | **P7**, before any fault: most clients never got in. It has no final state, and so no verdict on P1 |
| 410003 | `--postgres 18 --shares --follow --gateways 2` | 6.0 | 76,220 | held |
| 410004 | `--growth --reboots --shares --query-nodes 3` | 7.4 | 103,485 | held, with two splits, two that were given up, and two backups |
| 410005 | `--harsh --harsher --further --wide --shares` | 10.0 | 187,665 | held. DuckDB aborted once while it could not reach the store |
| 410006 | The cluster and faults of 410002, with `--crowd-logins 64` and no `--shares` | 7.2 | 1,187,649 | held, with eleven old or empty safekeepers in a bare majority. Of 20,000 commits a second it got 2,697, and 10,346 at best |
| 410008 | `--only interrupted_import warm_failover`, at a load under 100 | 1.9 | 22,018 | **P97**, 1 of 18: the database was absent 0.17 s after `import` was killed, and a second one found it there. Probably the first one's last transaction was still running. Its rows were not compared, and it was not repeated |

**The logins of 410002 are a defect of the gateway, and 410006 avoids it and does not clear it.** With two gateways on two busy cores, 643 of 2,000 clients got in, and then none for 110 s.
At 64 at a time all were in after 27 s, and at the primary's own port after 36 s. By reading, the gateway ends a login after 5 s though it only waits in the postmaster's queue,
and the postmaster still forks for each such connection, 17,454 times here. So every connection is dead before its turn, and the retries keep it so. One gateway got through on two cores, and not on one.

## Other checks of the last fixes

These ran on 21f1ecf beside the promise check, at loads of 110 to 330 on 32 cores. `scripts/try-upgrade` took a cluster of a6a0212 to it in every way, with all its rows.
Three checks that have limits in seconds failed there. None was changed.

- `eviction`'s `everything_survives_eviction_and_failovers` gave up after 120 s on a round of its workload, three times with B68's fix. Each page that the workload reads takes a round trip.
  Side by side at a load of about 50, 21f1ecf was no slower in it than 9498a74. The test can fail on a machine that is starved.
- `admitted/catalog_writes_hold_up_latest` (U6) had another role wait 3.8 s, where 3.0 s were allowed.
- `tests/defects/bulk_update_stalls_latest` had a read take 2.6 s, where 1 s is allowed.

C23's script was not run, for want of a build of 47bbd8f.

## A bystander on a small disk

Seed 840102 broke the promise that trouble stays where it began. Beside a large `UPDATE`, a bystander's `latest` was refused once, after 5 s.
No answer was wrong. The pageservers had 64 MB of disk, which is less than the load uses, and the store took 2 to 5 s. Such a cluster waited
3.8 s with no large job at all, and with 16 GB of disk the same jobs cost at most 0.2 s. A plan of just four large updates failed in one of two tries, that
time with a commit of 5.01 s. Ingest waited for each upload, and steps waited for catalog pages that had been evicted.
Both are [mended](bugs/B1-a-bystander-on-a-small-disk.md). The plan is `crates/test/chaos/plans/840102.jsonl`, and runs as a test.

## Does the checker catch anything?

`make planted-bugs` plants each of these in the real system. [The journal](50-planted-bugs.md) tells of the
ones that were missed at first.

| Planted | Found as |
|---|---|
| A reply leaves before a majority has the log | `LostCommit`, `VanishedRead`, `RepeatedSequenceValue`, `StaleRead`, `StaleLatest` |
| The gateway lets a held reply go at once | `LostCommit` (1,285), `VanishedRead` (5,584) |
| The gateway lets a held reply go when a later term has passed its position | `LostCommit` (26), `VanishedRead` (16) |
| A reply leaves after the lease has ended, and without a round of heartbeats | `StaleRead` |
| A safekeeper does not sync | A commit while a majority cannot sync |
| An election ignores the pageservers | The cluster goes on without the safekeeper that has the commits; probes miss their rows |
| A restarted safekeeper counts for `latest` at once | `StaleLatest` |
| `latest` asks no safekeeper | `StaleLatest` |
| A position in the past is answered with the present | `WrongAtPosition` |
| Rows that ended after the cut still show | `Phantom`, `PartialTransaction`, `PositionsDisagree` |
| `SERIALIZABLE` is snapshot isolation | `NotSerializable` |
| A cached page's checksum is not compared | `InternalError` |
| A pooled session's state stays behind | The probe of sessions |
| A cancel goes to another backend | `StrayCancel` |
| Positions expire after a tenth of the retention | The probe of the past |
| A leader that is cut off goes on alone, and the gateway sends its transactions to the successor too | `ForkedHistory` |
| A large commit adds the rows that were sent ahead, and ends none | `PartialTransaction` |
| `latest` waits for every table | `TroubleSpread` |

The fork was missed at first, since the transactions that were sent again came first in the second history too
([journal 81](81-checks-that-could-not-fail.md)).

## The independent check of 6fddb6f9
Release build (planted bugs: development build). All are first tries, side by side, mostly at loads of 130 to 280 on 32 cores. No later code was checked.

| What | Outcome |
|---|---|
| Promise check 510001, `--growth --reboots --shares --query-nodes 2`, 5.1 min | held; 102,952 commits |
| 510002, `--postgres 18 --harsh --harsher --further --wide --shares --follow --gateways 2`, 5.6 min | held; 94,965 commits |
| 510003, `--crowd 2000 --crowd-logins 64`, two each of shards, gateways and query nodes, 5.0 min | held; 24,011 commits, and 1,418,478 of the crowd: 4,696 a second of 20,000 offered, 14,401 at best. Bounded logins avoid B151 |
| The 22 fault scripts of log, store, engines and sql | 22 pass |
| `tests/bugs/run`, L and W | 103 of 103 pass |
| The other cases | 159 of 174 pass. 12 of `open` fail, as expected; U13's `prepared_clients_collapse` was not set up. Two that are not in `open` fail: `sql/another_bad_value_is_met_first`, `sql/slice_lacks_its_flag_for_nulls` |
| `chaos run --jobs`, seeds 510100 to 510102, 10 min | no violation |
| Upgrades from a6a0212 and 7f11d97, rolling and by backup | 4 of 4 pass |
| From 47bbd8f | both fail, as was known: `restart` refuses format 1, and a restored backup has unreadable tables |
| Planted bugs, three at a time | 16 of 18 caught as named. `no-majority-and-resend` gave LostCommit and six other kinds, but no ForkedHistory. `one-step` gave 4 FailedInspection, but no TroubleSpread |

Not run: `scripts/demo`, the six fault scripts of scale, `scripts/try-upgrade`, the crowd on a quiet machine, a second try of the two misses.

### The failures
- The two outside `open` are the product's documented differences B45 and B63, whose scripts tests/bugs/README.md says fail. In two of B45's cases the analytic endpoint answers NULL where PostgreSQL raises an error, as for `sum(1 / 0) FILTER (WHERE false)`.
- U13's script ended after 79 s with an empty log. The cause is unknown.
- `no-majority-and-resend` was awake: two aborted transactions were in the final state. No read saw another order, probably for timing at a load over 200. That is not shown.
- With `one-step` awake, the query node fell behind in episode 9 (HostileValue) and did not answer again in three waits of 120 s, though the machine grew calm. The plan was not replayed with the bug asleep, so that the planted bug alone causes the stall is likely, and not shown.
- The three promise checks have 25, 27 and 41 lines of "not exercised". None drew `interrupted_import`, so P97's failure in 410008 is not cleared. W93's fix is not in this commit.
