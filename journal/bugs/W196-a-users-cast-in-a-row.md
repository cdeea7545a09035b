# W196: a cast of `ROW()` passes over a user's cast of a field

**Found by** independent testing of the analysts' SQL.

**How it showed.** With a user's cast from an enum to `text`, `ROW(id, state)::entry` had the label, and in PostgreSQL that cast's result. 2422e60 has it too.

**Cause.** `check_cast` in `crates/olap/sql/src/bind/user_defined.rs` looked into arrays, and not into a row's fields, which the conversion casts one by one.

**Fix.** It checks each field against its place in the composite type, to any depth, and the row store answers. The right to call a built-in cast's function is checked there too.

**Test.** `tests/bugs/clientele/row_cast_misses_a_users_cast.sh`, which fails at 2fa8cb02.
