# C19: a superuser's message of over 1 GB ended the primary

**How it showed.** `pg_logical_emit_message` wrote the record, the supervisor found its length impossible, and every session ended.

**Cause.** PostgreSQL 15 has no bound on a record that it writes, and the hook that refuses the function to other roles sees no arguments.

**Fix.** The shim puts its own function in PostgreSQL's table of built-in ones. It fails with 54000 beyond 256 MB, prefix included.

**Test.** `refusals::a_message_that_is_too_long_for_the_log_fails_alone`.

**Cost.** Messages between 256 MB and 1 GB are refused too. One page of that table stays writable.

**Checked independently.** Another name for the function was bounded too. A compiled expression (`jit_above_cost = 0`) was not: it calls the function by its
symbol. Both forms now claim to need a hook, which sends that call through the table, and the test has the case. A superuser's own alias, compiled, still passed it by.
So did compiled calls of the other functions that the shim replaces: `pg_cancel_backend` did not find a pooled session. Now every replaced function claims the hook,
under any name, at the cost of a look at the catalog's cache when a user's function is looked up. The test and `gateway/signals` have the cases, and failed before.
