# L91: `import` leaves behind a built-in aggregate that was replaced, and a built-in cast that was made implicit

**Found by** independent testing of the import's fixes.

**What happens.** From 15 into 15, and into 18, the import succeeds. `sum` of no rows is 0 at the source and null in the copy. After the well-known `UPDATE pg_cast SET castcontext = 'i'`, `1 = true` works at the source and fails in the copy.

**Cause.** `builtins::listing` (`builtins.rs:24`) has nothing of `pg_aggregate`, and no listing reads `pg_cast`. The members' listing leaves out aggregates' definitions too.

**Fix.** Every catalog that defines behaviour is compared with that of [a twin](../260-the-import-compares-with-a-twin.md).

**Test.** `tests/bugs/import/changed_builtin_cast_or_aggregate_is_left_behind.sh`, which fails on cba823a5. 2422e60 shows it too.
