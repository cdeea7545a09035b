# B178: after a new column, a driver's cached statement failed for good

Found by independent testing of the drivers.

After `ADD COLUMN`, each `SELECT *` of asyncpg's failed with "cached plan must not change result type".
Drivers know that error by its routine, which we did not send. It is sent now. It costs nothing.

**Test.** `analytic fallback::a_driver_can_tell_that_it_must_prepare_again`, which fails at 2422e60.
