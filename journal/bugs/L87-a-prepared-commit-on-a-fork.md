# L87: `COMMIT PREPARED` is acknowledged while writes are refused on a fork, and is then lost

**Found by** independent testing of the core.

**How it showed.** All machines went back with their memory while the store was away. Once it was back, the status said that writes are refused, and an `INSERT` got 25006.
A `COMMIT PREPARED` succeeded, and its row could be read. After `restore` the row was gone, and the transaction was prepared again.

**Cause.** `on_transaction_event` in `hooks.c` refuses only a transaction that has an id, and that of a `COMMIT PREPARED` has none. 2422e60 has it too.

**Fix.** On a fork a command is refused before it runs, unless it is listed as storing nothing but by its own transaction's commit. That also stops `DROP DATABASE`, which was seen to remove its database before its commit was refused.
`ALTER SYSTEM` got the error already, but by reading only after it had written its file. Reading and dumping go on.

**Too much at first.** Refusing `ROLLBACK PREPARED` too was [B253](B253-a-prepared-migration-on-a-fork.md).

**Test.** `tests/bugs/tally/prepared_commit_passes_the_stop_of_writes.sh`, which fails at 0d2f2c1.
