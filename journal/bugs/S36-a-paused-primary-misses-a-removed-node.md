# S36: A removed query node honours a revoked grant if the new leader was paused while that node got its lease

**Found by** independent testing of the primary's fixes.

**How it showed.** While the waiting primary was paused, a query node started, hung, and was taken out of the primaries' files. All three safekeepers had saved its name, and all answered.
The leader died, and the other woke and led. `REVOKE` returned at once, and the old process then read the table. If that primary is restarted instead, `REVOKE` waits.

**Cause.** S25's fix asks the safekeepers only if no leader has ever answered this process (`is_from_disk` in `holders.rs`). A list that is merely old counts as current. 0d2f2c1 has it too.

**Fix.** A new leader always asks.

**Cost.** By reading: a safekeeper that can reach no primary keeps an old list. If that names a node on another machine which has moved or gone, withdrawals wait 66 s after each failover, until its file is corrected.

**Test.** `tests/bugs/forks/paused_primary_misses_a_removed_node.sh`.
