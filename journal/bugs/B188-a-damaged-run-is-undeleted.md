# B188: `restore` undeletes a damaged run

**Found by** independent testing of the operator's tools, at 2422e60.

**How it showed.** The runbook says to delete a run with no whole version. In a versioned bucket `restore` then fails on it, also with `--accept-losses`.

**Cause.** `need_log` never checks that a hidden run is whole.

**Fix.** A hidden run stays hidden if none of its versions is whole, as the runbook has it. If an earlier version is whole, the restore still names the damage.

**Cost.** The hidden runs that a restore needs, and the last of each gap, are read once more.

**Test.** `tests/bugs/tools/restore_undeletes_the_damaged_run.sh`. It failed before the fix.
