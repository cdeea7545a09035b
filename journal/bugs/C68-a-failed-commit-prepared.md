# C68: a failed `COMMIT PREPARED` stalled every request

**Found by** independent testing of the primary's fixes.

**Cause.** W164's fix noted the commit before the statement, and a subtransaction's abort never cleared the note.

**Fix.** A handler around the statement clears the note, however it fails. For a while no request waited for a `COMMIT PREPARED` at all, which reopened W164.

**Test.** `tests/bugs/schemas/failed_commit_prepared_stalls_every_request.sh`.
