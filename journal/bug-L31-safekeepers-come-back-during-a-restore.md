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

**What is left.** No safekeeper answers the second census, or the others cannot reach those that did; a majority then returns; and a primary that has had no answer from
the bucket since step 1 leads them. That one is cut off, or started less than one request ago. Only the first way above would close it, and `docs/restore.md` says so.
If the majority that returns is in doubt and waits for a third, no term can be won, and the restore takes what they know to be committed.

**Tests.** `bucket/fence`, one for each form. Both failed before the fix.
