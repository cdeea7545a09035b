# B218: a queued cancel undoes a `SET ROLE`

**Found by** independent testing of the fix of [B194](B194-a-queued-cancel-hits-the-next-statement.md), which brought it.

**How it showed.** `SET ROLE pg_monitor; CREATE TEMP TABLE z ()` and then `INSERT INTO t` are queued, and cancelled. The first fails, and its `SET` is rolled back.
The `INSERT`, which that role may not do, commits: in 2 runs of 2, before W154's fix. At d792f16 the `INSERT` was cancelled. PostgreSQL does the same if a cancel meets the first request.

**Cause, by reading.** `take_cancel_after_work` in the shim's `cancels.c` ignores `has_set_stage` once there is an xid.

**Fix.** A request that has changed a setting passes the cancel on, even if it has written.

**Test.** A pipeline in `gateway/waiting.rs`.
