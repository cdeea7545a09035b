# B406: a query that heeded no cancel stopped a replica

**How it showed.** Beside one long `LIKE`, all reads at `latest` failed for 25 s.

**Cause.** The replay waited for a backend that reached no check for interrupts.

**Fix.** After 2 s the replica boots again. That ends all of its sessions: PostgreSQL cannot kill one backend alone.

**Test.** `replicas/query_that_heeds_no_cancel`.
