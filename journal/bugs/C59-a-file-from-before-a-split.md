# C59: a kept `cluster.toml` cannot restore a cluster that was split since

**Found by** independent testing of the operator's tools, at 2422e60.

**How it showed.** `restore` exits 0, and `up` fails: the cluster has no pageserver for shard 1.

**Cause.** `restore` takes the bucket's count of shards, and adds no members.

**Fix.** A restore in a directory adds the pageservers that the bucket's shards lack, before it writes anything. The dry run fails too if they do not fit the ports.

**Test.** `tests/bugs/tools/kept_file_from_before_a_split_cannot_restore.sh`. It failed before the fix.
