# W900: offload stored another value of an enum, if a label was given away meanwhile (mended)

**Who found it.** Independent testing of the clients and connectors, from a lead of the analytic endpoint's.

**How it showed.** During an offloaded `CREATE TABLE AS`, a migration renamed `closed` to `cancelled`, and added a new `closed`. The table then had `cancelled`, and its copy `closed`.

**Cause.** An enum's values come back as labels, which the primary looks up when they arrive. The check for a renaming compared only the query's text.

**Fix.** If a result has an enum, and the backend has heard of any change of a label since the statement began, the primary runs the query.
Counting invalidations is not enough by itself: a query node can read a commit before its backend has sent them. That backend holds the type's lock until it has, so a lock that cannot be had at once counts as a change too.
A label that no longer exists is a refusal too. The first fix let that fail the statement.
Holding the lock throughout would make a migration wait for a query, which PostgreSQL does not.

**Cost.** Such a statement is computed twice if any enum of its database changes beside it. **Test.** `primary/offload_stores_another_enum_value.sh`, and `offload_fails_on_a_renamed_label.sh`.
