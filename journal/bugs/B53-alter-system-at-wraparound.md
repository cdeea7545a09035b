# B53: `ALTER SYSTEM` failed once wraparound had stopped all writes

**How it showed.** Found by the check of [W40](W40-a-login-with-old-stored-settings.md), whose fix caused it. With no transaction id left to give, `ALTER SYSTEM SET maintenance_work_mem` failed with 54000, though the setting had been stored.
PostgreSQL accepts it then, and an operator needs it to hurry the vacuum.

**Cause.** It took an id, so as to have a commit record to wait for.

**Fix.** It waits for the record that carries the settings' file, and takes no id (`withdrawals.c`).

**Test.** `analytic/access`: `alter_system_works_when_wraparound_has_stopped_all_writes`, seen to fail without the fix. W40's test of the wait is unchanged. Not checked independently.

**Cost.** None.
