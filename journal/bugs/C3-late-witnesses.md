# C3: witnesses that started a few seconds late stopped the cluster for good

**How it showed.** A safekeeper on an old disk and one that lagged elected a primary before the pageservers had started. It could not
boot, but its term outranked the whole log, which no later election could then adopt.

**Cause.** A campaign asked the pageservers for 400 ms, and went on if none answered.

**Fix.** A primary opens no ballot until a pageserver of shard 0 has told its position in the last 5 s; it could not boot before then anyway.
Its status says what it waits for. `down`, which also wins a term, reads the bucket itself if no pageserver has, and gives up
if the safekeepers lack what that holds.

**Test.** `bucket/old_disks`: `witnesses_that_start_late_are_waited_for`.

**Cost.** With every pageserver of shard 0 down, no term is won. So a safekeeper that needs a leader in order to catch up or rejoin waits for one of them too.

**Checked independently.** Only shard 0 was waited for. Another shard that has read further and starts late would strand the cluster in the same way. Now a pageserver of every
shard must answer, as a boot needs them anyway: `a_shard_that_starts_late_is_waited_for`. With the store, a safekeeper, a primary and the query
node away, restarted safekeepers still elect: `restarted_safekeepers_elect_without_the_store_if_every_pageserver_has_read_it`.

**Checked independently, again.** A boot does not need every shard: on a6a0212 a primary was elected and led with shard 1 dead, though it could not serve what lay there. The wait for all shards
stopped that failover. Now they are waited for only when the bucket is, after most safekeepers have restarted: `a_failover_does_not_wait_for_a_shard_that_no_boot_needs`.
