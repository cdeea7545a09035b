# B186: a planned stop ends a session that is idle after a pipeline

**Found by** independent testing of the drivers, at 2422e60.

**How it showed.** `handover` and `restart` end an idle session of psycopg 3.3 with 08007.

**Cause, by reading.** It sends Sync and then Flush. The shim reports only at a ReadyForQuery with no input left, so the visit never ends.

**Fix.** The gateway sends a Sync of its own, and keeps the answer from the client. It does so only when every request has had its ReadyForQuery, the last outside a transaction, and nothing but Flush or the messages of `COPY` has followed.
A second report from the shim would save that round trip, but is a new version of pooling, which ends all sessions at the upgrade.

**Cost.** One round trip to the backend after such a pipeline, for which the client does not wait.

**Test.** `tests/bugs/drivers/idle_session_after_a_pipeline_is_cut.sh`.
