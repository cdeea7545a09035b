# W49: a `READ COMMITTED` block kept its first position

Found by independent review.

**How it showed.** In a block, count, commit a row elsewhere, and count again. The transaction endpoint gave 0 and 1, the analytic one 0 and 0, with no warning.
psycopg, SQLAlchemy and pandas begin a block unasked, so a notebook or a pricing loop stayed at its first query for good.

**Cause.** It was a decision: "a stricter level than was asked for is always allowed". The standard does allow it, but programs rely on what PostgreSQL does.
The level was parsed and thrown away, and `SHOW` said `repeatable read`.

**Fix.** A position is a snapshot, and PostgreSQL's rules for snapshots apply. Every way of naming a level ends in one of the two settings, and one
check in `change_settings` guards the level, so there is no path of its own for `BEGIN`, `SET TRANSACTION`, `set_config` or a startup option. What followed from "as in PostgreSQL":

- The opposite fault was there too (W58, which independent testing found meanwhile). Statements in one message, or before one Sync, are a transaction, but each took its own position even under `REPEATABLE READ`.
- Preparing a query takes the snapshot. But until rows have been read the statement may still move to where a lagging table is at hand.
  Otherwise a role with a stored `serializable` would wait at `available` in every statement of the extended protocol.
- `AND CHAIN` carries the level on, so it is now accepted. After an error outside any savepoint, PostgreSQL has already undone the level that `BEGIN` set.
- `SET TRANSACTION` outside a block warns that it does nothing.

A position that the client has named is kept at any level, because the transaction's hold is what keeps it retained. Under `READ COMMITTED`, `tidemark.read_at` may now change between
statements. Outside a block it may at any level, or `SELECT set_config('tidemark.read_at', tidemark_position(), false)` would refuse itself.

**Not as in PostgreSQL.** `SERIALIZABLE` takes no predicate locks, so it sees what `REPEATABLE READ` does. That is W57, which is open. A standby refuses that level instead. We accept it, since it is often a cluster's stored default.

**Cost.** A program that relied on a plain `BEGIN` for one position must ask for `REPEATABLE READ`. Ours did: the fault test's readers, Kestrel's sampled answers, an example and five tests.

**Tests.** `analytic/levels` sends 38 sessions, and five logins with options and stored defaults, to both endpoints, with commits between their statements.
