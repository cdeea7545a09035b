# B188: `restore` undeletes a damaged run

**Found by** independent testing of the operator's tools, at 2422e60.

**How it showed.** The runbook says to delete a run with no whole version. In a versioned bucket `restore` then fails on it, also with `--accept-losses`.

**Cause, by reading.** `need_log` never checks that a hidden run is whole.

**Open.** No fix has been tried. One to try: check that first.

**Test.** `tests/bugs/tools/restore_undeletes_the_damaged_run.sh`, expected to fail.
