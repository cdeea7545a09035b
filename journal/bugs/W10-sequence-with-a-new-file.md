# W10: a sequence repeated committed values after `SET LOGGED` or `START WITH`

**How it showed.** Ids 1001 to 1010 were committed, and after a handover the next was 1001.

**Cause.** PostgreSQL copies a sequence's row into its new file with `log_cnt` unchanged, and logs it so. The next values, up to 32, take
themselves for logged. A checkpoint saves them on a stock server, and nothing does here.

**Fix.** Not by statement: before any transaction commits or prepares, each logged sequence whose file it began is logged again, at its
present value and with `log_cnt` 0. That covers values drawn in the same transaction, by an event trigger too. Others cannot use
the file sooner. In PostgreSQL 15's `sequence.c`, every other writer of the row sets `log_cnt` to 0 or logs what it claims.

**Test.** `failover_state::a_sequence_that_got_a_new_file_does_not_repeat_a_value`, by five routes.

**Cost.** One small record of an existing kind for such a transaction. Not measured.

**Checked independently.** Seventeen other routes, then a handover: `TRUNCATE RESTART IDENTITY` (also rolled back, and in a savepoint), changes of type, cache and increment, `RESTART`,
`setval`, a procedure that commits, a prepared transaction that is rolled back or is committed by the next primary. Also a copied database. No committed value came again.
