# C59: a kept `cluster.toml` cannot restore a cluster that was split since

**Found by** independent testing of the operator's tools, at 2422e60.

**How it showed.** `restore` exits 0, and `up` fails: the cluster has no pageserver for shard 1.

**Cause, by reading.** `restore` takes the bucket's count of shards, and adds no members.

**Open.** No fix has been tried. One to try: add them as `start_pageservers` does.

**Test.** `tests/bugs/tools/kept_file_from_before_a_split_cannot_restore.sh`, expected to fail.
