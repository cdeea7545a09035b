# B241: A cancel that waits in the gateway passes a write that calls a volatile `pg_` function, and fails the next request

**Found by** independent testing of the import's fixes.

**Cause.** W163's fix counts nearly every volatile `pg_` function as lasting (`cancels_note_function`).

**Fix.** The functions that do last are listed, from the volatile functions of 15 and 18. Neither default is safe: a missing name gives an error for what has taken effect,
and one too many fails the next request. But of over 120 names most only read. `pg_logical_emit_message` is left out, since nothing here decodes a message.

**Test.** `tests/bugs/schemas/cancel_passes_a_write_that_asks_the_server.sh`.
