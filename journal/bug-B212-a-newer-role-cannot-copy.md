# B212: a newer role could not copy a table in the past

**Found by** independent testing of readers beside migrations.

**Cause.** `COPY` asks the row store which columns are generated, and logged in there as a role that did not exist yet.

**Fix.** That question is the node's own, and is then put as the founding superuser.

**What is left.** Such a role's own queries in the row store still fail with 28000.

**Test.** `tests/bugs/readers/newer_role_cannot_copy_in_the_past.sh`, which fails at d792f16.
