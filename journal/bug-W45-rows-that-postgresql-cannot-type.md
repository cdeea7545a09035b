# W45: statements that PostgreSQL cannot type are answered

**How it showed.** In the comparisons for [W38](bug-W38-fields-domains-in-binary.md). PostgreSQL gives an error of class 42, and we give the values that were put in.

**Mended.** A bare literal as the argument of `first_value`, `last_value`, `nth_value`, `lag`, `lead`, `mode` or `percentile_disc` was taken for `text`. It now fails with 42804. Two cases in `corners.sql`.

**Mended: fields.** PostgreSQL finds an unnamed row's fields only by following a column back to where the row was made. Here the type always has them.
Now a row that comes by anything but a column, `ROW`, or a function that declares its columns gets a copy of its type that is marked, and taking a field of that is refused with 0A000. So does one from `VALUES`,
a recursive query's own rows, a full join's `USING`, and a `UNION` whose sides differ.

**Mended: casts and parameters.** Only a row that is made on the spot is cast to a composite. That also ends a wrong answer: a subquery's row that an outer join lacks was cast to null, and PostgreSQL gives a row of nulls.
A parameter in `ROW($1)` is an error, unless the row is cast. Then it has its field's type, where it was `text`.

**Test.** Cases in `corners.sql`, and `sql/rows_that_postgresql_cannot_type_are_answered`. Such cases were seen to differ from PostgreSQL without the fix.

**Cost.** A few are refused that PostgreSQL answers, such as `((s).r).f1` for `(s.r).f1`.

**Open.** `sql/untyped_values_are_compared`. No fix was tried for these.
- PostgreSQL cannot compare a bare literal in a row. It fails only when two rows tie before that field, so a refusal would also hit queries that it answers.
- `$1 IS NULL OR n = $1` fails there, since `$1` has no type at its first use.
- Under `DISTINCT`, PostgreSQL does not match an aggregate's `ORDER BY v COLLATE "C"` with the same argument, once that is converted from `varchar`.
