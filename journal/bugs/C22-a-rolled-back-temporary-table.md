# C22: another session's temporary table ended a pooled one

**How it showed.** A session that had set `temp_buffers` got FATAL at `SELECT 1`.

**Cause.** A rollback forgets the temporary schema, so its session left the backend. The local buffers stayed, and with them `temp_buffers` cannot change.

**Fix.** A session that has made local buffers keeps its backend.

**Test.** `gateway`: `moving::a_temporary_table_that_was_rolled_back_harms_no_other_session`, seen to fail on a6a0212. The script passes.

**Cost.** Such a session is pooled no more, like one that committed the table.
