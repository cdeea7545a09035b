# L31: safekeepers that came back during a restore acknowledged commits that it gave up

**Found** by independent testing of the operator's commands, in two forms. Two of three safekeepers are down as `restore --config` begins.

1. They come back while it works on a store of 2 s. 38 of 38 commits that they acknowledged were lost.
2. It is interrupted after the manifests and before its record, they come back, and it is run again. 30 of 34 were lost.

**Cause.** The position was chosen by one census at the start, and the only thing that stopped the old nodes was the record, which is written last.
A comment said that no earlier epoch can run once a manifest has a later one. That holds for uploads, and not for commits.

**The rule.** End the old epoch first, and choose the position afterwards (`restore/fence.rs`).

1. After all checks, `epochs/closed/N` goes into the bucket. Primaries read it with the record, and stop. Safekeepers run on, to give their log.
2. After one interval of that watch, the safekeepers are counted again. If most are back, the restore wins a term, as `down` does, and takes all of that log.
3. It sends those that answer a write-off of every member. That is the mark of `safekeepers go-on-without`: it is saved before the answer, and passed on.
   A member that returns polls its peers at once and votes only after a lease, so it is fenced before it can elect anybody.

No protocol changes, and no node waits for the store as it starts. A restore that was interrupted takes the same steps again.

| Other ways | Why not |
|---|---|
| A starting safekeeper reads the bucket before it votes | It closes every gap, but a stalled store would keep a cluster from starting |
| Fence only the survivor | The two that return are a majority without it. So the fence must spread, and the primaries must stop |
| Only count again, and refuse if most are back | They can return after any count. And form 2 cannot be refused: the old epoch can never upload again |
| Take the greatest commit position of a majority, with no term | A safekeeper hears of a commit after the client does, so the last ones could be missed |
| Let all nodes stop at `closed`, as at the record | The survivors' log would be out of reach |
| A new request, "stop" | A new version of the protocol and a new stored state, for what the write-off does already |

**Cost.** `restore --config` takes 5 s and a few requests longer. Each primary makes one more request every 5 s. A restore cannot be called off once it has
passed its checks: if the safekeepers then return, it goes on, and loses nothing.

## The silent majority

Those steps left a third form, found by reading. A majority is silent through the whole restore and then returns, and a primary that has had no answer from the bucket leads it.
To see it: `down --now`, start the store, `restore --config`, stall the store, and start the old nodes. They acknowledge commits.

No rule can both restore without the safekeepers and let them commit without the bucket, unless something shows that they are gone. So a restore now
needs a majority of the voters *accounted for* (`restore/silent.rs`), before it changes anything and again after the write-off:

| A voter that | Counts because |
|---|---|
| Answers | Step 3 writes it off |
| Is silent, and has its disk in this machine's cluster directory | The restore starts it, so it answers. Its log is saved too, where it used to be given up |
| Has an empty directory there | Its process is ended, and it cannot vote. Nor does it become a founder of an epoch that is closed |
| Is named by `--destroyed` | The operator's word, as with `safekeepers go-on-without` |

It takes a majority, and not only half of an even number, because the silent ones may have a roster with one voter more or fewer.

| Also considered | Why not |
|---|---|
| Fence every primary instead | A primary has no durable state, and a new one can be started from an old file |
| A mark in a stopped safekeeper's directory | A second way to write it off, and its commits would still be given up |
| A lease from the bucket | A stalled store would stop commits |

## Three more cases

| Case | Outcome | Script in `tests/bugs/tools` |
|---|---|---|
| The majority that returns is in doubt, so no term can be won | The restore [takes the end of their log](L65-what-the-survivors-have.md) all the same | `restore_beside_a_majority_in_doubt_gives_up_commits` |
| A majority was replaced while the store was away | If the file names a safekeeper that the bucket does not, most of the file's must be accounted for too | `restore_overlooks_a_majority_that_the_bucket_missed` |
| A false `--destroyed`, or a file as old as the bucket's list | No fix is possible. All that the restore can reach is the same as if they were destroyed, and they may commit without the bucket | |

**Tests.** `bucket/fence`, one for each form. Each failed before the fix.

**L46, found by the independent check.** The cluster in `--dir` was taken for the one being restored if it had the same id, which a copy from a backup keeps. So `restore --config` stopped
the copy's safekeepers, or counted its directories as the original's empty ones, and lost a commit. It now compares the mark too.

**The false word, shown.** `tests/bugs/tools/false_word_on_destroyed_safekeepers_loses_a_commit.sh` is expected to fail. The safekeepers that return stop at the new epoch, and keep their log aside.
