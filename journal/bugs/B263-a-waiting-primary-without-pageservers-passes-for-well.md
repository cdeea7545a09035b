# B263: a waiting primary that reaches no pageserver passes for well

**Found by** independent testing of the operator's tools.

**How it showed.** Both replicas of a shard were moved. The waiting primary was restarted, and took over by itself. The old leader then waited with the old addresses, while `status` said that all was well. `handover` failed after a minute, and when the leader died no write succeeded until the other was restarted. 2422e60 does the same.

**Cause.** Only a leader reports `Throttle::complaint`. The end of its term clears the problem (`incarnation.rs`), and a waiting primary tells its `Reach` to the leader alone.

**Fix.** A waiting primary reports that no pageserver of a shard has answered it for 10 s. That is added where the status is served, and not stored with it: a stored problem means a failed boot, and holds its offers back.

**Test.** `tests/bugs/runbook/waiting_primary_without_pageservers_passes_for_well.sh`, which fails at 2fa8cb02.
