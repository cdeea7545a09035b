# W67: a sequence's `last_value` that a client had read was drawn again

**Found** by independent testing of the core, with one kill of the leader.

**How it showed.** One session inserts, and stays in its transaction. Another reads `last_value`, 80. After a failover `nextval` gave 67, so a job that keeps a high-water mark skips rows.

**Cause.** The gate writes the WAL buffers out only for a backend that has drawn a value itself. The reader had called none of those functions, and the sequence's record was still in the buffers.

**Fix.** Reading a sequence as a relation counts as drawing from it, and so do `pg_sequence_last_value`, which `pg_sequences` calls, and 18's `pg_get_sequence_data`.
Writing the buffers before every reply would end the kind, but would make each read wait for other sessions' uncommitted log.

**The rest.** `pageinspect` was mended as W133. A superuser's alias of `nextval` in `LANGUAGE internal` was thought to pass unseen, and does not:
the shim goes by PostgreSQL's own record of the sequences that were used. `tests/bugs/admitted/alias_of_nextval_repeats_a_value.sh` shows that.

**Test.** `failover_state`: `a_last_value_that_a_client_saw_is_not_drawn_again`.
