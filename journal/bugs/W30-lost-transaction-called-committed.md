# W30: `pg_xact_status` called a lost transaction committed

**How it showed.** A client read its transaction's id, lost its primary, and asked the next one about that id: "committed", with no rows.

**Cause.** The id left in a reply before any record had it, so the next primary gave it to another transaction.

**Fix.** No id that anyone can have seen is given out again. Each boot of a primary skips 256 ids, and its checkpoint says so. Before any reply that may hold values,
the shim sees to it that the log is within 256 of the newest id, by an empty no-op record with that id, which the reply waits for. It does not ask whose id a reply shows, or how.
A boot that skips into a new page of commit status logs that page's beginning, as stock recovery needs. It skips nothing once PostgreSQL has stopped giving out ids for fear of wraparound.

**Tests.** `failover_state::no_transaction_id_that_anyone_saw_is_given_out_again`, `a_lost_transaction_whose_id_a_client_saw_is_never_called_committed`
and `stock_recovery_follows_a_boot_that_skips_into_a_new_page_of_commit_status`.

**Cost.** 256 ids for each boot, and 24 bytes of log for each 256 ids. No format changes.

**Checked independently.** By reading, at the ends of a page and of a lap, and for a boot that is cut off between its records. In 55 failovers under load, with prepared transactions, every boot
skipped and `verify` agreed. Nothing was found.

**An attempt that fell short.** At first a transaction logged its own id before its first reply with values. That left out subtransactions' ids and those that
another session read, and cost each such transaction a record. It is removed.
