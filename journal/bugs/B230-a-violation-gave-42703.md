# B230: a violation beside a primary key gave 42703

**Found by** independent testing of the fix of K9, before any release had that.

**Cause.** The search for the first bad row renames the columns, and the primary key kept the old names. K9's script had only `UNIQUE`, and the suite, which shows it, had not been run yet.

**Fix.** That copy has no key.

**Test.** `tests/bugs/reports/temporary_primary_key_gives_42703.sh`, which fails at 2422ca2.
