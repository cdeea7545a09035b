# B224: a cancel passed a command and hit the next request

**Found by** independent testing of cancels, at 1669b5b.

**How it showed.** A queued `TRUNCATE` with more in its request was committed, and the write behind it got 57014.

**Cause.** [W154](W154-a-cancelled-request-had-taken-effect.md)'s fix took every first command for one that no rollback undoes.

**Fix.** It goes by PostgreSQL's own mark on commands that cannot run in a block.

**Test.** `tests/bugs/programs/cancel_of_a_command_hits_the_next_request.sh`.
