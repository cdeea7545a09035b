# W45: statements that PostgreSQL cannot type are answered

**How it showed.** In the comparisons for [W38](bug-W38-fields-domains-in-binary.md). PostgreSQL gives an error of class 42, and we give the values that were put in.

**Mended.** A bare literal as the argument of `first_value`, `last_value`, `nth_value`, `lag`, `lead`, `mode` or `percentile_disc` was taken for `text`. It now fails with 42804. Two cases in `corners.sql`.

**Open.** `sql/rows_that_postgresql_cannot_type_are_answered`. No fix was tried for either.
- PostgreSQL finds an unnamed row's fields only by following a column back to where the row was made, which it does through subqueries and not through `VALUES`, `CASE` or an array. Here the type always has them.
- A parameter in `ROW($1)` gets no type there unless the row is converted to a composite. Here it is `text`.
