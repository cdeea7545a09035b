# B41: `usage` failed beside a half dropped database

**How it showed.** With a database marked as an interrupted `DROP DATABASE` leaves it, `usage` ended with "cannot connect to invalid database".

**Cause.** It asked only whether the database allows connections.

**Fix.** Such a database counts as one that takes none.

**Test.** `operating/authority`: `usage_passes_over_a_database_that_is_half_dropped`.

**Cost.** None.

**Checked independently.** Read only; it held.
