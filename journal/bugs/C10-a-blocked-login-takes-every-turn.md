# C10: a lock in one database stopped the whole gateway

**How it showed.** During `REINDEX TABLE pg_class` in one database, `SELECT 1` in another had no answer in 70 s.

**Cause.** A session held its turn while a backend was opened for it, and that login waited for the lock, for up to a minute.

**Fix.** A login that takes over a second gives its turn back. While there is one, the other sessions of that role and database open none, and wait without turns. Afterwards they queue again, so that a slow primary is not sent them all at once.

**Test.** `gateway`: `waiting::a_lock_that_holds_up_logins_to_one_database_keeps_nobody_out_of_another`, seen to fail on a6a0212. The script passes.

**Cost.** Others can still be held up for about a second for each role of the blocked database. Unmeasured.
