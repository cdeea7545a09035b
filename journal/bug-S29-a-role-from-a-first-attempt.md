# S29: a role from a first attempt

**Found by** independent testing of the fix of S22, which missed it.

**How it showed.** A role that the source dropped during a first attempt to move can log in after the second's `cutover`.

**Cause, by reading.** `follow/rights` applies only what changed since the present attempt began.

**Fix.** The cluster notes which server each imported role came from. A role with that note which the source no longer has stops the cutover, unless it serves only other databases.
The note is a row of `pg_shdescription` under a class that nothing else uses. A comment, setting or membership would make the role differ from the source's, a security label would break `pg_dumpall`'s restore,
and a table would go with the dropped copy. Without a note, a dropped superuser cannot be told from one of the cluster's own.

**Left.** Roles that an earlier release imported have no note. A plain `import` leaves the cluster's roles as they are.

**Test.** `tests/bugs/again/cutover_brings_back_a_role_from_a_first_attempt.sh`.
