# The core: torn sectors, five safekeepers with spares, and small caches on PostgreSQL 18

At 6473b158, on a shared machine with a load of 60 to 380. **No commit was lost, and no answer was wrong.** Two outages were found, each of which takes an unusual cluster.

## C: a torn `progress` of over one sector stops the cluster

`torn_progress_stops_the_cluster.sh` showed it in 2 of 2 runs. Its control, the same loss of power in the young cluster, passed both times.

**Seen.** Once 34 safekeepers have been replaced, each copy in the file `progress` has 524 bytes. All machines lose power while that file is being synced, and on two of three disks each copy
keeps its old second sector. Every sector is whole. Both members set their logs aside and rejoin as if empty, so no primary is ever elected. `status` says "Wait, and watch the lag fall".
`restore` brought back every commit. The script makes the tear by hand, from the file as it was at the sync before.

It is rare: it takes an old cluster, a disk that tears a 4 kB block, and both copies torn on a majority. One such member costs a catch-up from nothing.
A name takes 13 to 15 bytes here, and that of an idle spare counts too: five voters and 14 spares began at 248 bytes, and with 24 spares the copies grew to 515 in eight minutes of faults. A scar takes 21 bytes or more, and 64 are allowed, so some twenty failovers without a trim would do as well (by reading).

**Promise.** "Killing, pausing, cutting off or restarting a node may cost time", while "a majority of the safekeepers' disks keep what they have synced" (docs/promises.md).
"A torn tail is never taken for damage, if the disk writes a sector of 512 bytes whole or not at all", and `progress` "holds two copies, in sectors of their own" (crates/log/safekeeper/README.md).

**Cause.** `Progress::write` (crates/log/safekeeper/src/disk/progress.rs:67) overwrites both copies in place, for one sync. That is safe only while a copy fits one sector. Nothing bounds it:
the marks of removed members are kept for good (crates/log/quorum/src/marks.rs:34), and the scars follow them. A seal has an assertion for this, and `progress` has none.

**Fix.** Keep the first sector self-contained, with its own checksum: the positions, the term and the seals' place. Save the scars as `control` is saved, or in two slots that are written in turn, each only once the other is synced.
Marks are merely useful, so give them a checksum of their own and do without them if it is wrong. Let `disk/power_cuts.rs` run with 60 marks and 64 scars.

## B: one stuck replica fills the safekeepers, and all writes are refused

`stuck_replica_fills_the_safekeepers.sh` showed it once, as did a draft of it with the same fault. Its control, the same load with that replica stopped, passed 2 of 2 times.

**Seen.** Another program keeps the disk of a shard's second pageserver full, so its ingest waits. The store and the uploader are well, and the bucket is 56 bytes behind.
But the safekeepers trim nothing, and once they are full every write gets 53100, for as long as was watched (90 s). `status` says "Mend the object store", and that the WAL "is kept until the bucket has it".
It also names the replica's disk, as a warning. Writes resume once that replica is stopped. A disk that was filled only once did not stop them.
It takes safekeepers with under about 4.3 GB of room, here 400 MB. docs/sizing.md advises 500 GB, but no document gives a least size, and other files can leave so little.

**Promise.** "One safekeeper, or one replica of a shard, is lost or slow: Commits go on" (docs/promises.md). "A safekeeper keeps WAL until the bucket has it", and "one slow replica delays nobody" (docs/runbook.md).

**Cause.** The uploader holds the trim back to the least position of any replica that answers, by up to 4 GiB (crates/pages/pageserver/src/remote/trim.rs:23 and 50 to 54), whatever room the safekeepers have, and whether or not that replica moves.
By reading, so does a replica or a serving spare that is cut off from the safekeepers alone, or that answers and cannot load its manifest. A slot that moves slowly holds up to 1 GiB there in the same way (retention/log.rs). Since it answers, no spare replaces it either (crates/tidemark/src/deploy/standing_by.rs:110), as in B753.

**Fix.** Send both positions, what is archived and what replicas would like, and let a safekeeper trim to the first once it is short of room. Or stop counting a replica whose position has not moved for some seconds.

## Two logs that mislead

Neither has a script, and neither changes an answer.

- On 18, a cancel or timeout that meets a wait for a page first logs `could not read blocks … Input/output error`, as if the disk had failed. That was seen hundreds of times. The cause is the postponed error of crates/pg/shim/c/fetch.c.
- With several shards, a spare pageserver that serves keeps warning "the address is taken for that of pageserver-103 of shard 1 … check the addresses in the configuration" (crates/common/wire/src/lib.rs:117).
  Two runs of about 13 minutes logged it over 1,000 and 1,700 times. The addresses are right: every node asks each spare for each shard.

## What held

All of it ran on 18. The programs are in `rig/`. Build `unsynced.so` there first, with `gcc -shared -fPIC -o unsynced.so unsynced.c`. It is preloaded into the safekeepers, changes no write, and notes what each replaces until its sync.
At a loss of power each such sector is left old or new, by chance. It can also cut the power inside a chosen sync, as in a start or in following a new leader. It does not undo renames.

| Tried | Count |
|---|---|
| `storm.py`, three runs with five safekeepers and spares, and one with three. Losses of power, two disks that go back or are emptied, flipped bytes, full disks, dead tails, one-way cuts, a stalled store and `go-on-without`, up to three at once | 125 rounds and 72,000 commits. Nothing was lost or stale, and `verify` passed. Commits resumed within 4.3 s of each healing |
| In those, losses of power inside a sync, torn writes of the log, and torn writes of `progress` | 736, 308 and 276 |
| In those, spares that were called in among other faults | 36. In one run no founder was left |
| Two safekeepers of five that pause for 800 ms, 15 times | The slowest commit took 175 ms, and 104 ms with no pause |
| `loads.py`: bulk work and eight kinds of index against stock PostgreSQL, with 2 or 4 MB of buffers, a cache of 2 or 8 MB and pageserver disks of 64 MB. Cursors over evicted pages, `MERGE`, virtual columns, parallel builds, and cancels during fetches | 6 rounds, 74 faults and about 480 transactions. Rows, columns, indexes, `pg_amcheck`, `pg_visibility` and `verify` agreed, also from the bucket alone |

`check` recorded all clients of a deployment in three zones, with five safekeepers, spares and small caches: two runs, with 98 faults and commands. Beside kills, cuts, pauses and losses of power, those were
two disks that go back, damaged and full pageservers' disks, full safekeepers, a split and a restart beside serving spares, backups with their restores, a branch, and `CREATE DATABASE`. The judge caught 14 of 14 corruptions of a record.

| Promise | Held, in so many checks |
|---|---|
| An acknowledged commit is never lost. What was refused, also with 53100, or rolled back is absent | 163,306 and 16,579 |
| A read is exactly a prefix of the one history: primary, analytic, row store, replica, DuckDB, offload, backup and branch | 8,724 |
| `latest` is fresh. So is a look-up, on six ports | 6,614 and 146,106 |
| A position or a time has exactly the commits up to it | 4,894 and 431 |
| `SERIALIZABLE`: no write skew, and a report is final | 10,625 and 4,762 |
| A sequence repeats no value. A withdrawn right is not honoured | 64,451 and 4,757 |
| The stream has every commit, whole and in order | 56,281 |
| The cluster comes back with no operator. No request hangs, and no node crashes by itself | 56 episodes |
| Writes resume within 10 s of a zone's loss, and 3 s of the leader's death | 3 and 1. Other faults overlapped the rest |

Not exercised: a slow leader, vanished clients, row security, idle slots, Debezium, a moved machine that returns, and a restore in place beside spares.

## Leads

- By reading, if the second of two lost safekeepers is wished away before the first has been removed, both stay voters until the second spare has caught up (`next_step` in crates/log/quorum/src/roster.rs).
  Four of six are then needed, with none to spare. The window was 10 to 170 ms, and was never met.
- With five in three zones, two replacements always leave three in one zone, whose loss then stopped writes. The documents warn of that, but nothing moves a member back when the lost zone returns.
- After a stalled store had returned, the probe of recovery once took 24 s to pass, while clients saw no error. That was not traced.
- DuckDB got 403 in 3 of about 360 reads. Two came as a table was replaced, and the third was not traced.
- Not tried: torn writes of the local store, renames that a loss of power undoes, and a torn `progress` that scars alone have made long.
