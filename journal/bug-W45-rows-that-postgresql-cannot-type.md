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

**Checked independently.** The two fixes above, and the mixing of rows of W43, were read, and some 20 new statements on mixed rows, fields and casts were compared with PostgreSQL in text. Each had its rows or was refused.

**Mended: comparisons, `$1 IS NULL` and `COLLATE`.**
- PostgreSQL cannot compare a bare literal in a row. Comparing, sorting or grouping such rows is refused with 0A000. Once one shares a column or an array with another row, so is that of any unnamed row in the statement.
- `$1 IS NULL OR n = $1` fails with 42P08, since `$1` has no type at its first use. So does `concat($1)` before `s = $1`. The `ELSE` of a `CASE` is now read last, as in PostgreSQL.
- Under `DISTINCT`, an aggregate's `ORDER BY v COLLATE "C"` fails with 42P10 if the argument is converted, as from `varchar` or a domain.

Their tests are `sql/untyped_values_are_compared` and 13 cases in `corners.sql`, of which 10 differed without the fix and 3 guard everyday use. Some 50 more statements were compared by hand.
They cost two rare refusals. One is of rows with a literal that never tie before it, which PostgreSQL can compare. The other is of `$1 IS NULL` in a window's definition, where only a later clause gives `$1` a type.

**Open.** `sql/parameter_is_typed_out_of_turn`. The check of parameters follows the order in which we read a statement, and so misses where PostgreSQL's differs: it reads a window's definition last, and an aggregate's `ORDER BY` after its `FILTER`.
There may be more such places. Reading those later was not attempted. Refusing every `$1 IS NULL` with no declared type would refuse `n = $1 OR $1 IS NULL`, which is in everyday use.
