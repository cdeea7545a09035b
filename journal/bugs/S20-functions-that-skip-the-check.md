# S20: the row store ran any function that is SECURITY DEFINER or has SET

Found by independent testing of analysts' sessions.

**How it showed.** A revoked or dropped function ran at an old position, and read a closed table. `dblink_connect_u` opened a connection from the query node.

**Cause.** Users' functions were checked in `needs_fmgr_hook`. PostgreSQL asks that only for a function that has neither clause, and never for an aggregate.

**Fix.** One check is made in three hooks: that one, the executor's `OAT_FUNCTION_EXECUTE`, and `fmgr_hook`, which PostgreSQL calls at the start of just the functions that skip the first.
A query on the catalogs now makes the whole check too. It used to let the planner call any compiled function.

**Cost.** A look in the system cache for each call of such a function. As the limits always said, a `SECURITY DEFINER` function that needs the row store is refused at a named position.

**Tests.** `analytic past_routes::a_function_of_any_kind_is_closed_in_the_past_too` and `fallback::not_even_a_superuser_reaches_a_file_or_the_network`. Both fail at 2422e60.
