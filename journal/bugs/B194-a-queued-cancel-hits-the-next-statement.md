# B194: a queued cancel hits the next statement

**Found by** independent testing of the fix of W113, which brought it.

**How it showed.** A cancel that waits in the gateway hits the next pipelined statement. The first of two writes committed, and the second failed.

**Cause, by reading.** `count_requests` and `before_statement` pass over any earlier request of under a second.

**Fix.** The cancel is for the first request that does work. A statement's text does not tell work from `SELECT set_config(...)` or a function that calls it, so an earlier request runs, and is judged by what it did.
It fails before it commits, or at a statement's end inside a block, unless it has changed a setting.
At first a write made it fail all the same. Independent testing showed that this undid a `SET ROLE`, and the next request ran as the login role. One that goes on to `BEGIN` never commits, and passes the cancel on.
A request that fails by itself uses the cancel up.

**Not taken.** Failing the first write at once. A cancelled `SELECT` would still fail the write behind it, and `INSERT ...; BEGIN` would let the next write out.

**Cost.** A cancelled request that is not the last runs for up to a second, and may send rows before its error.

**Tests.** `tests/bugs/again/queued_cancel_hits_the_next_statement.sh`, and six more pipelines in `gateway`, `waiting::a_cancel_passes_over_what_a_driver_puts_before_the_statement`.
