# B265: `available` denies a granted table while a column is replaced in two transactions

**Found by** independent testing of the core under load and faults. It is the rest of B167. 2422e60 shows it too.

**Cause**, by reading. A statement that cannot be planned at an earlier position returns to its first (`wait_and_plan` in `session/queries.rs`), but with the grants of the newest catalog. If the column's drop has arrived meanwhile, the first position is before it too, and a dropped column has no grants.

**Fix.** It returns to its first context and draft, with the grants that it began with, as a statement that never moves does. None of 44 migrations then gave a denial, against the third without.
By reading, a drop can still arrive in the instant between choosing the first position and taking its grants.

**Test.** `tests/bugs/audit/analyst_is_denied_beside_a_migration_in_steps.sh`, which fails on 2fa8cb0.
