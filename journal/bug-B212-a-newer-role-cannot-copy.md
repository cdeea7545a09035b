# B212: a newer role could not copy a table in the past

**Found by** independent testing of readers beside migrations.

**Cause.** `COPY` asks the row store which columns are generated, and logged in there as a role that did not exist yet.

**Fix.** That question is the node's own, and is then put as the founding superuser.

**Test.** `tests/bugs/readers/newer_role_cannot_copy_in_the_past.sh`, which fails at d792f16.

**Its own queries.** The node logs in as the founder, and the shim's `newcomers.c` takes on the role's oid, which has only what everybody had. The node lists the relations that it may read in full today.
`COPY` needs no path of its own any more. Running as `pg_read_all_data` was not chosen, since all that the node forgot to close would be open. Waiving the check in the executor alone failed for views, which the planner checks.

`tests/bugs/analysts/newer_role_cannot_use_the_row_store.sh` fails at 1669b5b. It also showed a wrong answer there: a schema that a role had been granted since was passed over, and the next one's table was read. That is refused.
