# Branches, checked independently

**Question.** Can a parent or its branch destroy the other's data, or a branch begin with other rows or logins than were asked for?
The checks ran on a development build of ef42b286, as separate processes, on a machine with a load of 60 to 440.

## Found

All three came from reading the commands, and each needs a fault first. Each has a script in `tests/regress/restore` that failed there.
Whoever found them also wrote the fixes, so nobody else has checked them.

| Id | What happened | Cause | Now |
|---|---|---|---|
| S506 | A branch lost its safekeepers' disks just after `create`. After `restore`, its parent's passwords worked in it, and its own did not | `unsealed` was removed while only the safekeepers had the seal's commits | The branch admits nobody until the bucket has them. That costs `create` one more upload |
| W507 | After a `create` that was killed late, one with another `--at` and no `--keep-logins` succeeded, with the first one's rows and logins | It went on from `cluster.toml`, and never looked at its options | The register has the request, and any other is refused |
| L508 | With the object `borrowed` lost, `detach` copied nothing, succeeded and returned the loan | No list passed for no debts, as it must for a backup in the bucket's place | Without a list, it requires each object in the branch's own prefix |

For W507, deleting the unfinished branch and beginning again would be kinder. But somebody may have started it with `up`, and written to it.

## Held

Each check compared sums in the row store and the columnar view, ran `verify`, and read three tables with pyiceberg. S3 was one of the two mocks in `tests/regress`.

| What was tried | Where |
|---|---|
| The parent is split, restored, drops its tables and sweeps. A branch's branch outlives the same in the middle one, is detached, and has its backup restored | Local on 15, S3 on 18 |
| `detach` of a running branch and of a crashed one, and then the parent's objects are removed | S3, 15 |
| Four `create`s beside a writer and constant compaction, at a retention of 2 s. One ran beside a split, and one on a store that failed requests at random | S3, 15 |
| `--at` four times across `ALTER TABLE`, `VACUUM FULL`, a split and a restore, from a stopped parent. Each branch was then written to, compacted and restarted on empty disks | S3, 18 |
| The parent's prefix is emptied, and an older backup takes its place. Then the same for a branch that has a branch | S3 with versions, 15 |
| `create` killed after 12 delays, twice, `delete` after 7 and `detach` after 11. No other role got in meanwhile | S3 on 18, and a local store at 100 to 300 ms on 15 |
| `--into` the parent's directories, a file or a full directory. `--store` at or below the parent's. `--at` too early or late. A backup of the branch over its parent's | Each was refused |
| Three branches, one of them a branch's, are made under load, and left stopped without disks. Their lenders are split, restored or detached, and drop everything. After `delete`, the parent has no Parquet file left | S3, 15 |

**A wrong pass.** L508's first script passed although the loan was gone: the branch's pageserver had every layer on its disk, and put them back.
So a branch that runs while its parent sweeps can hide a loss, as it could in the first row above. L508's script now removes its disks first.
So did the last row's run, which used the mended build. Two earlier tries of it did not reach their checks: one lacked a retry of `create` after a split, and one ran out of time.

**One existing test failed once**, with "cannot start threads": these checks and a full run of the tests had used up the machine's. It passed when run alone.

## Not tried

SeaweedFS beyond the existing tests, real S3, a deployed parent, and any size. The listings that are completed from versions, and the reading of loans in a cluster without branches, were only read.

## Left as it is

- A `create` that fails before it is registered leaves `creating/` in its directory. The next `create` there clears it.
- A branch's default ports are those of a restored copy, so it can take the ports of a stopped parent in S3. That is from the code, and was not run.
- `delete` leaves `backup.json` if a backup has taken the branch's place.
