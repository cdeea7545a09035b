# Testing the numbered layout (b2da6e14)

The first two finds are now [L803](bugs/L803-restore-overlooks-a-moved-spare.md), and the third [C802](bugs/C802-an-old-spare-unseats-its-namesake.md). Their scripts are in `tests/regress`. Each has a control, which passed in every run.

## 1. L: `restore` does not ask a running spare safekeeper whose name its file has at another address

`restore_overlooks_a_moved_spare.sh`: `FILE=new` 2 of 2, `FILE=old` 2 of 2. Another sample of L703.

While the store fails, a spare takes a lost safekeeper's seat, and 20 rows are committed. All other machines are lost. The spare runs, has every commit, and the bucket's layout lists it.
`restore`, rightly told that the three old disks are destroyed, exits 0, and 0 of the 20 rows are left.

- `FILE=new`: the file is of a layout for new machines with the same names. The blank namesake answers, and the spare is not even mentioned.
- `FILE=old`: the file is from before the idle spare was moved. It says "safekeeper-4 does not answer".

**Promise.** docs/restore.md: "If a safekeeper is left, its WAL is copied to the bucket first", and it "asks every node and spare that the bucket or a running node knows of". It is not L31, since the bucket knows the spare.

**Cause.** crates/tidemark/src/restore/others.rs:51 (`add`) takes two safekeepers of one name for the same, and leaves the address to the bucket's *roster*, which has no seat for a spare that it has not heard of.
`known_seats` (crates/log/logclient/src/protocol.rs:134) and `Census` go by name too.

**To try.** For a safekeeper that the bucket's roster lacks, ask each address that any layout has for it, and use the one that has a seat or log. A blank one must not answer for a silent one.

## 2. L: `restore` goes on beside a silent majority that includes a spare, which then acknowledges commits

`restore_leaves_a_majority_with_a_spare_at_large.sh`: `SPARE=dropped` 2 of 2, `SPARE=moved` 2 of 2.

While the store fails, a spare takes safekeeper-3's seat. safekeeper-2 is destroyed, and the machines of safekeeper-1 and the spare fall silent.
With a layout for new machines, `restore --destroyed safekeeper-2,safekeeper-3` exits 0. The old machines come back while the store fails again, and acknowledge a commit. The old cluster has rows 1 and 3, and the restored one has row 2.
If the new layout keeps the spare at its old address, the same command is refused, as it should be.

**Promise.** docs/restore.md: it "refuses while enough safekeepers or spares are silent to come back and acknowledge commits". P1, P3.

**Cause.** `dropped`: others.rs:40-46 forgets a silent safekeeper that only layouts before the file's have ("safekeeper-4 has left the layout"). But a layout made for a restore is always the latest, and the old cluster never heard of it.
`moved`: as in 1; the blank namesake counts as the spare's answer in `unheard_spares`.

**To try.** Keep all safekeepers of the *bucket's* layout and of later ones at large, whatever the file's number. Let a blank disk answer for a spare only at that layout's address, as for a voter.

## 3. C: a moved spare safekeeper's old machine keeps unseating the voter of that name

`old_spare_unseats_its_namesake.sh`: 2 of 2, and 2 of 2 in variants. 6473b158 does the same (1 of 1, with the primary restarted after the move). Another sample of B755.

An idle spare's machine is lost, and the spare is moved, which `prepare` allows. It later takes a seat. The old machine boots.
Each process takes the next incarnation and makes the other "rolled back": the voter about 70 times in 10 s.
When one more safekeeper fails, commits stop, though two voters run on intact disks. Stopping the old machine does not help, and `go-on-without` refuses. It takes the third safekeeper's return, or a `restore`. A further spare is not used.

**Promise.** P7. docs/runbook.md, "An old machine has come back": "nothing is urgent".

**Cause.** A stray safekeeper is exempt on both sides: crates/tidemark/src/deploy/place.rs:28 and 44, crates/log/safekeeper/src/serve.rs:169. The roster knows members by name, so the stray rejoins under the voter's id, and the others save its incarnations.

**To try.** A safekeeper that a later layout has *moved* must not poll or rejoin, and its peers should refuse its quorum calls, unless the roster has its seat at that very address. It can go on serving log.

## Smaller, each seen once or twice, with no script

- After an upgrade with no change of the nodes, 6473b158 calls `cluster.toml` "damaged: unknown field `layout`" (`status`, `backup`), since `deploy restart` numbers it. The journal gives that cost only for a change of the nodes.
- A removed gateway of 6473b158 still serves clients after the upgrade, while `status` says that it "is refused". The current rules do apply to them.
- A removed read replica of 6473b158, paused over the upgrade, followed the log again. It let a role that the rules shut out read a new row at `available`, 40 s after the pause began, and no longer at 110 s. Calls for log (serve.rs:152) are not refused to a nameless caller.
- `backup --config` with a file from before a spare pageserver was added fails with "no other node can do its part", though the spare serves. Only `restore` asks for later layouts.

## What held

One run each.

- Under load, 7,167 commits, none missing on any of three endpoints, no stale read, and `verify` agreed: adding spares, moving both pageservers while the old ones ran, a split, a spare alone for the new shard, moving that shard's pair, `deploy restart`.
- 4,290 commits, none missing: adding nodes before an upgrade's restart, then moving both primaries away and back.
- Three upgrades beside a removed machine. Its old query node admitted nobody, booted or resumed. With the new program, all four of its roles kept their ports shut and were named.
- Restores onto new machines took the commits that only the old pageservers had, and only an old spare pageserver with a new namesake. So did a restore by a file from before the spares and a split.
- Beside serving spares: `backup`, also by a spare's file, `restore --from`, `branch create`, `checkpoint --compact`, `verify`, `reshard`.

## Leads

- A spare that takes a seat between `prepare` and `install` of its move should give 3 with no lost machine. So may a voter that is moved while `prepare` reaches no majority.
- 2 with a safekeeper that was added by hand while the store failed.
- `replace_absent` reads `replace_after` once, and a change of only that or of the zones gets no new number.
- Real partitions between a stray and some of the safekeepers; going back to 6473b158; `restore --to --config` of a numbered deployment.
