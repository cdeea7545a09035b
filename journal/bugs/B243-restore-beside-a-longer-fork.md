# B243: beside a bucket of another history, `restore` says that nothing is lost, and to run `up`

**Found by** independent testing of the core.

**How it showed.** All machines went back with their memory while the store was away, and only the bucket had the last commit. The runbook sends to `restore`, which refused:
"most safekeepers still have their disks, so nothing is lost". After `up` the commit was still missing, and writes were still refused. `restore --to`, which the pageservers' status names, works.

**Cause.** `restore_here` in `restore/mod.rs` takes disks for old ones only if their log is shorter than the bucket's. The new primary's first records made it longer. 2422e60 has it too.

**Fix.** Before it says that nothing is lost, `restore` compares the bucket's log with that of the safekeepers, if most of them run. If they differ it says so, and how to go on from the bucket.

It does not go on by itself. Each history may have acknowledged commits, and a wrong bucket that was mounted looks just the same. Going on would then give up the right history.

**Test.** `tests/bugs/tally/restore_refuses_beside_a_longer_fork.sh`, which fails on 0d2f2c1. As found, it required `restore` to go on. It now also takes that refusal, follows its advice, and requires the same rows and writes.

## Stopped safekeepers

With those there was nothing to compare, and the message was the old one.

**Fix.** `restore` starts them for the comparison, and stops them again. The script's case `STOPPED=1` failed before.

**Cost.** That refusal takes as long as they need to start.

**Left, by reading.** After a clean stop they are not started, since that would withdraw its note. `down` has compared the two, so only a bucket that was exchanged since then gets the old message. After `up` the status names the other history, and `restore` then does too.
