# C60: a restored backup never comes up if no superuser has `LOGIN`

**Found by** independent testing of the operator's tools, at 2422e60.

**How it showed.** After `restore --from`, each `up` fails to set the new password, and stops all nodes.

**Cause, by reading.** `up.rs` takes every error of that step but a lock for fatal.

**Open.** No fix has been tried. One to try: let the cluster serve, and say that the password was not set.

**Test.** `tests/bugs/tools/restored_backup_without_a_superusers_login_never_comes_up.sh`, expected to fail.
