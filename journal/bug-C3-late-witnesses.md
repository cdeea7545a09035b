# C3: witnesses that started a few seconds late stopped the cluster for good

**How it showed.** A safekeeper on an old disk and one that lagged elected a primary before the pageservers had started. It could not
boot, but its term outranked the whole log, which no later election could then adopt.

**Cause.** A campaign asked the pageservers for 400 ms, and went on if none answered.

**Fix.** A primary opens no ballot until a pageserver of shard 0 has told its position in the last 5 s; it could not boot before then anyway.
Its status says what it waits for. `down`, which also wins a term, reads the bucket itself if no pageserver has, and gives up
if the safekeepers lack what that holds.

**Test.** `bucket/old_disks`: `witnesses_that_start_late_are_waited_for`.

**Cost.** With every pageserver of shard 0 down, no term is won. So a safekeeper that needs a leader in order to catch up or rejoin waits for one of them too.
