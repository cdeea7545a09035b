# B241: A cancel that waits in the gateway passes a write that calls a volatile `pg_` function, and fails the next request

**Found by** independent testing of the import's fixes.

**Cause.** W163's fix counts nearly every volatile `pg_` function as lasting (`cancels_note_function`).

**Open,** and not tried. Those that only read should be known.

**Test.** `tests/bugs/schemas/cancel_passes_a_write_that_asks_the_server.sh`.
