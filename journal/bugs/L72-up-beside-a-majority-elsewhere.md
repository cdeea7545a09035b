# L72: `up` restores beside a majority that is elsewhere

**Found by** independent testing of the operator's tools, at 2422e60.

**How it showed.** With two of three safekeepers moved away and the local disk lost, `up` killed the running cluster and exited 0 with 1 row of 100. With all moved, it refuses to start.

**Cause.** With no local disk the roster is empty, so `restore_if_lost` counts only the file's safekeepers, and trusts a note `stopped` that only a local one withdraws.

**Fix.** If the disks in the directory are no majority, `up`, `down` and `restore` read the bucket's list of safekeepers and ask those, before they stop anything. The note of a clean stop is withdrawn
when a primary starts too. And `up` restores by itself only under the rule that `restore` has: most voters must be accounted for.

The file lacks the safekeepers that were moved, so a restore used to go on with one, or none. It now adds local ones until there are as many as before.

**Considered.** Keeping the note, and asking the safekeepers whether it still holds. They may have committed and then fallen silent.

**A slip.** The new reads first came one after another, and with a store of 2 to 5 s `up` overran the limit of `after_a_clean_stop_the_bucket_alone_brings_back_the_same_database`. They now go beside the survey, and `up` no longer rehearses a restore that lacks nothing.

**Cost.** A primary that is started by hand after `down` ends the clean stop, so lost disks then take `restore`. With most disks gone, the commands read the bucket before they refuse.

**Test.** `tests/bugs/tools/up_restores_beside_a_majority_elsewhere.sh` and `tests/bugs/tools/up_refuses_once_its_safekeepers_are_elsewhere.sh`. Both failed before the fix.
