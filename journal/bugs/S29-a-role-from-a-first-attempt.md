# S29: a role from a first attempt

**Found by** independent testing of the fix of S22, which missed it.

**How it showed.** A role that the source dropped during a first attempt to move can log in after the second's `cutover`.

**Cause, by reading.** `follow/rights` applies only what changed since the present attempt began.

**Fix.** The cluster notes which server each imported role came from. A role with that note which the source no longer has stops the cutover, unless it serves only other databases.
The note is a row of `pg_shdescription` under a class that nothing else uses. A comment, setting or membership would make the role differ from the source's, a security label would break `pg_dumpall`'s restore,
and a table would go with the dropped copy. Without a note, a dropped superuser cannot be told from one of the cluster's own.

**Roles that an earlier release imported** have no note. But an import made all its roles and memberships in one transaction. So a role counts as imported if its row or a membership has the `xmin` of a role that
the source has, and it can reach the copy. If the operator made both in one transaction, the cutover stops needlessly, until that role is altered or made anew.

**Nothing can tell** such a role if no such pair of rows is left, as when the role has been altered in the cluster and has no membership. Its catalog rows are then those of a role that the operator made, which must not stop a cutover.
An import's roles also have consecutive OIDs, which no `ALTER` changes. But so do an application's role and an analyst's that the operator made before the import, and that cutover would stop until the second was dropped. So that was not built.
So `cutover` lists every role that can log in to the copy and that the source lacks, and the operator decides.
`tests/bugs/import/altered_role_of_an_earlier_release_outlives_its_source.sh` shows it. A plain `import` leaves the cluster's roles as they are.

**Tests.** `tests/bugs/again/cutover_brings_back_a_role_from_a_first_attempt.sh`, and `tests/bugs/import/role_of_an_earlier_release_outlives_its_source.sh`, which fails on 1669b5b.
