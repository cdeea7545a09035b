# B190: a deployment cannot go on from a backup that is older than its safekeepers

**Found by** independent testing of the operator's tools, at 2422e60.

**How it showed.** `restore --config` calls the newest file outdated, and `--destroyed` does not help.

**Cause, by reading.** It takes the backup's list of safekeepers for the present one.

**Open.** No fix has been tried. One to try: let the file outrank a list that came from a backup.

**Test.** `tests/bugs/tools/deployment_cannot_go_on_from_a_backup_before_new_safekeepers.sh`, expected to fail.
