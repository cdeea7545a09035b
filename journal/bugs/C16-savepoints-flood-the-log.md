# C16: savepoints up to the memory limit gave a session that could not be ended, and gigabytes of log

**How it showed.** No error came, `pg_terminate_backend` did nothing, and the server's log grew past the disk's reserve.

**Cause.** Out of memory, PostgreSQL prints its tree of memory contexts, indented and with no check for interrupts. Savepoints nest theirs, so
n of them print n² bytes, straight to `stderr`.

**Fix.** Every sixteenth nested subtransaction's context becomes a child of the transaction's, of which PostgreSQL prints a hundred. Below the reserve,
a backend's direct writes to `stderr` are dropped. A bound on savepoints was not chosen: drivers that set one before each statement nest them deeply.

**Test.** `refusals::savepoints_up_to_the_memory_limit_end_in_an_error_and_little_log`.

**Cost.** Memory of a released savepoint that is 16 or more deep may stay until the transaction ends, though an outer one is rolled back. Not measured.

**Checked independently.** 200 nested savepoints with writes and notifications, partly released and rolled back, and 100 nested exception blocks, left the right rows.
The test was seen to fail on a6a0212, by the size of the log.
