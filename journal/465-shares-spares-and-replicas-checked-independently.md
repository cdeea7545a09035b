# Shares of the log, deployments, replicas and offload, checked independently

**Question.** Can the newest mechanisms be made to lose a commit or answer wrongly? The checks ran on a release build of cc54789b, on PostgreSQL 15 and 18, on a machine with a load of up to 150.

## Found

Each has a script that failed there. Whoever found them also wrote the fixes, so nobody else has checked them.

| Id | What a client got |
|---|---|
| [W465, W466, B467, W473](bugs/W465-a-summary-hid-rows-from-a-replica.md) | Too few rows or later bytes on a replica, after a BRIN summary or a rewrite |
| [W468, W469, W470](bugs/W468-offload-stored-other-keys-and-moments.md) | Other keys, another operator's answer, or two moments in one row, from offload |
| [B471](bugs/B471-a-certificate-that-no-login-can-bind.md) | No login, after a change to a certificate signed by Ed25519 or with SHA-3 |
| [B472](bugs/B472-a-conflict-was-called-a-cancel.md) | 57014 for a conflict, on a replica of 18 |

As in [journal 435](435-replicas-and-offload-checked-independently.md), none was found by load. The wrong answers came from asking what that journal's fixes do not look at.

## Held

| What was tried | Count | Result |
|---|---|---|
| Loads of up to 500,000 rows on two shards that were split into four meanwhile: `COPY FREEZE`, TOAST, records of 11 to 17 MB, switches of the segment, rewrites, aborts, subtransactions and four kinds of index | Three runs, 14 GB of log, 1,046 operations, 96 kills, pauses and handovers | All 1,205 reads on the three endpoints matched a ledger that each transaction kept. `verify` passed before and after compaction, and so did `amcheck` |
| In one of those, loads that were published by a task for each shard | 12 parts. With `--pageserver-memory 4GB` there are too few turns for any | The same |
| A deployment in four network namespaces, on 18, with writers at three gateways and readers on two replicas and two query nodes: cut-off machines, lost packets, pauses, `deploy restart` with the leader killed in it, and two spares taken while the leader was killed | One run, 14,837 commits, 43,244 reads | None was lost, repeated, stale or torn. The longest gap in commits was 7.8 s, while two safekeepers were silent on the busy machine |
| `pg_hba.conf` with names beyond 63 bytes, a renamed database read in the past, groups that change, and nodes that were stopped, restarted or added | Six to eight ports, on 15 | No rejected login got in |
| Certificates with other keys, digests and ways of saving | 17, on 15 | But for B471, each worked or was refused. Keys of P-521 or 8,192 bits are refused as unparsable |
| Dead rows under a replica's snapshot in hash, GiST, SP-GiST, GIN and B-tree indexes, partitions, truncation and catalogs | 10 cases, on both | Right, or 40001 |
| Queries that are hard to print, through offload. Most also on the analytic endpoint, plain and as views | 142, on both | Only W468 and W469. The endpoint gave 0 for `cmin`, which the log does not hold |

**A wrong start.** The first run of loads passed with no row written: every writer failed at `SET wal_compression`, which is pinned. Only the count of errors showed it.

## Left

- **Once, on 15, `VACUUM FULL` failed with XX001**, "unexpected chunk number 1282 (expected 2) for toast value". No read failed, and the later checks passed. The chunks that were left are those on pages too empty to be pruned on access,
  and the rows before it were whole. That fits a deleted row, whose chunks the rewrite pruned as it read them, by a later horizon than the one by which it had kept the row. PostgreSQL could do that too, and the horizon for replicas would make it likelier.
  This is a guess: about 1,900 directed rewrites, over half on stock PostgreSQL, did not repeat it.
- The kernel had no `netem`, so no gateway was far. No leader was seen to give way for slowness.
- S25, S26, K18 and K21 were only read. The 32 s without a commit in a plan of faults were not looked into.
- `restart` prints that each node "was not running", since it has just ended it.
