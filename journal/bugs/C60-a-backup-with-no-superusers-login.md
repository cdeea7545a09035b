# C60: a restored backup never comes up if no superuser has `LOGIN`

**Found by** independent testing of the operator's tools, at 2422e60.

**How it showed.** After `restore --from`, each `up` fails to set the new password, and stops all nodes.

**Cause.** `up.rs` takes every error of that step but a lock for fatal.

**Fix.** `up` says why the password was not set, and leaves the cluster running. The next `up` tries again, as it did for a lock.

**Test.** `tests/bugs/tools/restored_backup_without_a_superusers_login_never_comes_up.sh`. It failed before the fix.
