# L89: a restore that stalled ends the epoch that a second one began, and gives up its commits

**Found by** independent testing of the restore's fixes. 2422e60 has it too.

**How it shows.** `restore --config` stalls just before it writes the manifests. The operator runs it again, and the cluster goes on and commits. When the first command goes on, it begins yet another epoch at the end of the bucket's log, and exits with 0. Every node stops, and commits that three safekeepers have are given up.

**Cause.** `Survey::restore` takes a failed conditional write for an uploader's, and tries again with a new survey. `Survey::again` takes whatever epoch is recorded by then. Nothing has counted or fenced that epoch's safekeepers.

**Fix.** A restore looks at the bucket again in five places: before it retries a write, and after each salvage. All now go through one check, and fail if a later epoch has been recorded since the first look.
The tester's lead named only the retry. The others could have adopted the new epoch in the same way, after a stall at another moment.

**Left, by reading.** Two restores that overlap to the last request can leave manifests of an epoch that was never recorded. One more restore finishes that, and takes the safekeepers' log.

**Test.** `tests/bugs/epochs/stalled_restore_ends_the_next_epoch.sh`, which fails at cba823a5.
