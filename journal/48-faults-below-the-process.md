# Faults below the process, and plans that keep their meaning

The first harness could signal processes, change their files and cut their connections. It could not fill a
primary's disk, fail a sync or move a clock, and the promises listed those as untested.

## How to make a disk and a clock misbehave

None of these but the last was built. They were ruled out by what they need.

| | Needs | Gives |
|---|---|---|
| A small file system for each node; `dm-flakey`; time namespaces | Mounts and devices, which CI's containers lack. Time namespaces do not move the wall clock | Real `ENOSPC` and `EIO` |
| FUSE | `/dev/fuse`, and a trip to user space for every write of every test | Every disk fault, and loss of power |
| A limit on the size of files (in use already) | A privilege, for PostgreSQL's processes | `EFBIG`, which no disk gives |
| **A preloaded library, with dials in a mapped file** | A C compiler, which the shim needs anyway | Whatever goes through the C library |

The supervisor gives PostgreSQL a clean environment, so the library also replaces `execvp`, and adds itself behind
the shim. The shipped program knows nothing of it. The cost is that the faults are a model: a failed sync drops no
pages, and mapped memory never fails. So separate VMs had their disks really filled and their clocks really set,
and [behaved as the model had](runs-under-faults.md#on-separate-machines).

## A seed is not a regression test

A seed's faults are drawn from a table of weights. One more row would have given every kept seed other faults, and
each would still have passed. Versions of the table would have had to stay in the code for ever, and `rand` does not
promise the same numbers across releases. So a plan is now a file, a line for each fault. The seven old ones were
written out by the old code before the table changed, and run without the new probes, so that their load is as it was.
A unit test fails if a kind of fault is in no kept plan.

## Making a rare failure certain

[The stale `latest`](55-a-stale-latest-after-a-rollback.md) had shown once in dozens of runs. `LoneWitness` was written
to show it every time, and tried on the code before the fix, six episodes to a run.

| The scenario | Episodes with stale answers |
|---|---|
| The writers pause before the copy; one pageserver is the witness; the query nodes are cut off, paused or killed | 3 of 6 |
| And the copy is retried until the log is quite still | 3 of 12 |
| And the witness misses the last commits too | 11 of 12 |

The second row was a wrong guess: that a stray record had kept A from knowing that its log was all committed. In
fact a starting safekeeper is silent for a lease, the query node used that time to catch up with the witness, and its
answers were right by luck. On the mended code none of the episodes has a stale answer.
