# B190: a deployment cannot go on from a backup that is older than its safekeepers

**Found by** independent testing of the operator's tools, at 2422e60.

**How it showed.** `restore --config` calls the newest file outdated, and `--destroyed` does not help.

**Cause.** It takes the backup's list of safekeepers for the present one.

**Fix.** A backup's list of safekeepers no longer makes a file count as old. Either may be the older, so most of both must be accounted for, and `--destroyed` takes the names of both.

**Test.** `tests/bugs/tools/deployment_cannot_go_on_from_a_backup_before_new_safekeepers.sh`. It failed before the fix.
