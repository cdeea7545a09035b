# B232: one role's waiting queries ended nearly all others

**Found by** independent testing of the fix of C53, before any release had that.

**Cause.** Each waiting query chose a victim before the first had gone.

**Fix.** One query at most is ended in 10 s.

**Test.** `tests/bugs/reports/one_role_evicts_nearly_all.sh`, which fails at 2422ca2.
