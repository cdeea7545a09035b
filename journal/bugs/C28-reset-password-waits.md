# C28: `reset-password` waited for ever

**How it showed.** With both pageservers down, or an open transaction on the role's row, it never ended.

**Cause.** It asked for the catalog, and waited for locks, without a limit.

**Fix.** It waits a minute for the pageservers, 10 s for a lock and 80 s in all, and says which it was.

**Test.** `operating/authority`: `a_reset_of_the_password_ends_when_the_role_is_locked`. Only the script covers the pageservers.

**Cost.** None.
