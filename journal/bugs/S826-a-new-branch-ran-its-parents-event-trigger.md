# S826: a new branch ran its parent's event trigger

**Found by** independent testing of the operator's tools.

**How it showed.** A trigger that was enabled `ALWAYS` or `REPLICA` noted each DDL in a foreign table. It fired as the seal dropped the first user mapping, which then still worked. So the branch wrote to production.

**Cause.** The seal relied on `session_replication_role = replica`, which silences only ordinary triggers. PostgreSQL 15 has no setting for all.

**Fix.** The seal's transaction disables the others, and enables them again.

**Test.** `restore/new_branch_runs_its_parents_event_trigger`.

**Cost.** None.
