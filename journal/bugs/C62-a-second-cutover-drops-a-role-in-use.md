# C62: a second cutover drops a role in use

**Found by** independent testing of the fix of S22, which brought it.

**How it showed.** A second database's `cutover` drops a role that the first lives on, or fails on it, if the source dropped it meanwhile.

**Cause, by reading.** `follow/rights` applies every change of any role of the source's server.

**Fix.** `follow/rights/reach.rs` finds which databases each role has to do with, by `pg_shdepend` and its memberships. A role that serves only other databases stays as the cluster has it.
A change of one that this database may share with another stops the cutover, before any row is compared. That includes a superuser, and a login with no grant anywhere, once the cluster has another database.
Keeping every role that another database uses was rejected: a leaver with rights in both would keep those in this one.

**Cost.** A shared role's change must be repeated in the cluster, also while the other database is still following.

**Tests.** `tests/bugs/again/cutover_shuts_out_a_database_that_has_moved.sh`, `tests/bugs/again/cutover_fails_on_a_role_of_a_database_that_has_moved.sh`, and `a_cutover_changes_no_role_that_another_database_lives_on`.
The second script once failed for its helper, which read the last `--follow`'s log before the next had emptied it.
