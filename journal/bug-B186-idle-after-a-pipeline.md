# B186: a planned stop ends a session that is idle after a pipeline

**Found by** independent testing of the drivers, at 2422e60.

**How it showed.** `handover` and `restart` end an idle session of psycopg 3.3 with 08007.

**Cause, by reading.** It sends Sync and then Flush. The shim reports only at a ReadyForQuery with no input left, so the visit never ends.

**Open.** No fix has been tried. One to try: report again after a Flush that is taken while idle.

**Test.** `tests/bugs/drivers/idle_session_after_a_pipeline_is_cut.sh`, expected to fail.
