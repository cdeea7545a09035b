# B212: a newer role could not copy a table in the past

**Found by** independent testing of readers beside migrations.

**Cause.** `COPY` asks the row store which columns are generated, and logged in there as a role that did not exist yet.

**Fix.** That question is the node's own, and is then put as the founding superuser.

**Test.** `tests/bugs/readers/newer_role_cannot_copy_in_the_past.sh`, which fails at d792f16.

**Tried and undone: its own queries.** The node logged in as the founder, and the shim took on the role's oid, with what everybody had then and the relations that it may read in full today.
Its script passed. Independent testing then found a hole, [S35](S35-a-newer-role-became-the-founder.md), and wrong answers, [W169](W169-a-newer-roles-catalogs.md). The role's memberships cannot be put into catalogs that are read-only.

**Open.** Such a role's own queries in the row store fail with 28000 or 0A000. `tests/bugs/analysts/newer_role_cannot_use_the_row_store.sh` shows it.
