# W861: a `COMMIT PREPARED` that got 53100 had committed

**Found by** independent testing of the fix of C731, which had caused it. No release had it.

**How it showed.** Without room, `COMMIT PREPARED` failed if its record had over 2 kB, and the transaction's rows were there. And `pg_logical_slot_get_changes` failed after it had consumed the changes, if the slot's snapshot was that large.

**Cause.** The statement logs its record, and then its own transaction commits. That commit was refused for having logged something that did not look like a read's.

**Fix.** The two statements that end a prepared transaction are listed among those that are finished. And the last commit of a client's statement is refused only if it has a transaction id: what it logged without one is done. A slot's records do not count as the statement's at all.

**Tests.** `log/refused_commit_prepared_has_committed` and `log/refused_read_of_a_slot_has_consumed_it`.

**Cost.** None.
