# B155: checks passed what could not be restored

**Found by** independent testing of the operator's tools, at 2422e60.

**How it showed.** In six ways, `verify` or a dry run exited 0, and what it vouched for then failed.

**Cause.** Each check had its own idea of what a restore needs.

**Fix.** Where it could be done, the restore now works, and otherwise the check fails.

| Case | Now |
|---|---|
| A run of log is lost | `restore --to` cuts the change layer at the position, and needs no log. A time there is refused, with the position to give |
| A backup's plain manifest is damaged, or the last backup's | A restore in place takes it from the index |
| A layer is damaged | `restore` and its dry run read all that the newest pages need and no pageserver's directory has |
| An image is lost that only the past needs | `backup` names it and goes on. That backup's dry run fails |
| The bucket has gone back | `verify` compares it with the safekeepers' log. `checkpoint` and `backup` say what they wait for |
| 22 shards or more | A copy takes as many ports as it needs |

**A first attempt** had `verify` and the dry run fail on a gap in the log. The scripts passed. But the runbook has a damaged run deleted, and the pageservers' directories kept until `verify` passes, which would have been a day.

**Cost.** A restore with no pageserver left reads the database once more. `--accept-losses` skips that, and so does `up` after a clean stop.

**Test.** The six scripts of B155 in `tests/bugs`. Each failed before the fix.
