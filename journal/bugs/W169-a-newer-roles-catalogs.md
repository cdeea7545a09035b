# W169: a newer role's catalog queries were wrong

**Found by** independent testing of the fix of B212, before any release had that.

**Cause.** The role had no memberships in the row store, so names were looked for in other schemas.

**Fix.** That of B212 is undone.

**Test.** `tests/bugs/reports/newer_role_gets_wrong_catalog_answers.sh`, which fails at 2422ca2.
