# W138: a pipelined DISCARD ALL was rolled back

Found by independent testing of the drivers.

A pool sent `DISCARD ALL` and the next user's `BEGIN` with no Sync between. After a `ROLLBACK`, the last user's role, settings and temporary tables were back.
The query node had made it part of the open implicit transaction.

**Fix.** As in PostgreSQL, it commits at once. It gets 25001 among several statements of one message, or after another statement of its pipeline's transaction. It costs nothing.

**Tests.** `tests/bugs/drivers/pipelined_discard_all_is_rolled_back.sh`, which fails at 2422e60, and two lines of `analytic protocol::a_session_behaves_as_postgresql_does`.
