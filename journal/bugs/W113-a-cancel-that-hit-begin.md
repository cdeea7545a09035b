# W113: a cancel hit `BEGIN`, and the write behind it was committed

**Found by** independent testing of the gateway, with JDBC.

**How it showed.** A driver sent `BEGIN` as a request of its own, with an `INSERT` behind it. Both waited in the gateway during a handover, and the driver's timeout cancelled them.
`BEGIN` failed with 57014, the `INSERT` committed by itself, and the client's `ROLLBACK` undid nothing.

**Cause.** The shim raised a cancel that had come early in the first statement, whatever that was.

**Fix,** in `c/cancels.c`. The gateway counts the requests that had arrived before the cancel. The last of them gets it, and an earlier one only by running for a second.
Transaction control, `SET`, `DISCARD` and `DEALLOCATE` pass it on, since their statement may still be on the way. A signal that meets a running `BEGIN` is passed on too:
`BEGIN` may wait for catalog pages before any hook sees it.

| Considered, not built | Why not |
|---|---|
| Only the list of statements that pass | It misses `SELECT set_config(...)` and a user's own function |
| Keeping the cancel while any message is left | A client may send its next statement as soon as the cancel returns, and that one would fail |
| Failing every request that waited | One cancel would stop several statements |

Independent testing of the drivers then found that an early cancel missed a statement that waits for a table's lock, since analysis takes that lock before the executor starts.
The first version of this fix missed it too. The clock now starts with the request, and also fires on a wait for a lock.

**Cost.** Of several independent requests that wait, the cancel now stops the last and not the first. A `BEGIN` that waits for a page cannot be cancelled.
The gateway repeats its old, empty message once for each request, so either side still works with the other's last release.

**Remains.** As in PostgreSQL, a signal can hit a running `SET`, a `BEGIN` that follows a comment, or the instant between reading a message and starting on it. The passing on of a signal has no test of its own.

**Tests.** `gateway`, `waiting::a_cancel_passes_over_what_a_driver_puts_before_the_statement`, with ten pipelines. It failed on 2422e60. `tests/bugs/clients/cancelled_and_rolled_back_write_is_committed.sh` passes.
