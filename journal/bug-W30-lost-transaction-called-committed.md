# W30: `pg_xact_status` called a lost transaction committed

**How it showed.** A client read its transaction's id, lost its primary, and asked the next one about that id: "committed", with no rows.

**Cause.** The id left in a reply before any record had it, so the next primary gave it to another transaction.

**Fix.** Before its first reply that may hold values, a running transaction with an id logs an empty no-op record, which the reply waits for.
It does not ask how the id could be read, nor whether the transaction has logged something: a record from before it had an id would deceive that.
A subtransaction's own id that no record has, and another session's id in `pg_stat_activity`, can still be given out again.

**Test.** `failover_state::a_lost_transaction_whose_id_a_client_saw_is_never_called_committed`.

**Cost.** 24 bytes of log, of an existing kind, for each transaction that gets rows back after it has written. If it had logged nothing, that reply now waits for a majority. Not measured.

**Checked independently.** Ids that were shown in a savepoint, in a serializable transaction and in an error's text were `aborted` after a handover, and a bare
`SELECT txid_current()` was `committed`.
