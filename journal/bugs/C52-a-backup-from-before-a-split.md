# C52: a deployment could not go on from a backup before a split

**Found by** independent testing of the operator's tools, at 2422e60.

**How it showed.** `restore` said to set `shards = 1`, and `layout.toml` refused that key. No query was answered.

**Cause.** Nothing could lower the count in the deployment's `cluster.toml`.

**Fix.** The layout takes `shards`. The other pageservers then wait for a split. A key that is left there after the next split does no harm, since any file may be from before one.

**Test.** `tests/bugs/operator/deployment_cannot_go_on_from_a_backup_before_a_split.sh`. It failed before the fix.
