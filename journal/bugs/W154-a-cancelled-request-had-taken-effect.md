# W154: a cancelled request had taken effect

**Found by** independent testing of the fix of B194, which brought it.

**How it showed.** A queued request with another behind it was cancelled. It got 57014, yet `DROP DATABASE` left an invalid database, and an advisory lock, `ALTER SYSTEM` and `PREPARE` stayed.

**Cause.** That fix lets such a request run, and fails it before it commits. It assumed that a rollback undoes all work.

**Fix.** A command that is alone in its request, and outside a block, fails before it runs. A request that has run such a command among others, or `PREPARE`, or has taken or freed a session's advisory lock, passes the cancel on.

**Remains.** A function's effects outside the database, as by `dblink`, can come before the error, as they can in PostgreSQL.

**Test.** `tests/bugs/again/cancelled_request_has_taken_effect.sh`.
