# C68: a failed `COMMIT PREPARED` stalled every request

**Found by** independent testing of the primary's fixes.

**Cause.** W164's fix noted the commit before the statement, and a subtransaction's abort never cleared the note.

**Fix.** No request waits for a `COMMIT PREPARED`. That leaves W164 open for prepared transactions.

**Test.** `tests/bugs/schemas/failed_commit_prepared_stalls_every_request.sh`.
