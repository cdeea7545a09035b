# C57: one failed write strands a prepared transaction

**Found by** independent testing of failing disks, at 2422e60.

**How it showed.** A write of the leader's `pg_wal` failed once. `COMMIT PREPARED` then got 58030, `CHECKPOINT` failed, and the status said that all was well.

**Cause, by reading.** The shim takes a segment that is opened for reading as an ordinary file, so its error ends nothing.

**Fix.** An error in opening or reading the local log now ends the incarnation, as a bad record there did already.

**Test.** `tests/bugs/history/failed_write_strands_a_prepared_transaction.sh`.

**With `log_min_messages` above `error`** the shim did not see those errors, since its hook is called only for what is logged. While a segment is open for reading it now has an error context, which sees every error.
The script's second case fails at 1669b5b.
