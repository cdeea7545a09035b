# B253: A prepared migration keeps a fork from being dumped

**Found by** independent testing of the primary's fixes.

**How it showed.** A row was acknowledged and an `ALTER TABLE` prepared, and then the fork was noticed. `ROLLBACK PREPARED` was refused with the hint that the database can still be dumped, and `pg_dump` waited for the lock.
So the row could not be saved before a restore. 0d2f2c1 does not have it.

**Cause.** L87's fix refuses `ROLLBACK PREPARED` too (`may_run_on_a_fork`), and nothing else frees the locks.

**Fix.** `ROLLBACK PREPARED` is allowed again. It confirms no data. After a restore the transaction may be prepared once more, as it may after any commit that was refused.

**Test.** `tests/bugs/forks/prepared_transaction_keeps_a_fork_from_being_dumped.sh`.
