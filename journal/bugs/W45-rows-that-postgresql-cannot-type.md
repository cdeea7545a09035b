# W45: statements that PostgreSQL cannot type are answered

**How it showed.** In the comparisons for [W38](W38-fields-domains-in-binary.md). PostgreSQL gives an error of class 42, and we give the values that were put in.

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
They cost a rare refusal: of rows with a literal that never tie before it, which PostgreSQL can compare.

**Checked independently, again.** Some 210 statements such as drivers send were prepared and run on both endpoints, with values, with nulls and with declared types: optional filters, keyset paging, `DISTINCT` aggregates, rows and their fields.
The fixes above had cost two of them, with `$1 IS NULL` in a window or in an aggregate's `ORDER BY`, and one that is listed in `docs/sql.md`: a `DISTINCT` of rows beside a `CASE` of rows with literals.
`(a, b) > (SELECT a, b ...)` and `rows || (a, b)` are refused. They never were bound, and are now listed there too.
Then `$1` was put in each two places of 20 statements, which made 2,024. 297 differed, and that was more than a missing error:
- `rank() OVER (ORDER BY k / $1) ... WHERE price > $1` made `$1` an integer where PostgreSQL makes it `numeric`, and so divided otherwise.
- `at BETWEEN $1 AND $1 + interval '1 day'` was refused, and so was `SELECT NULL, sum(n) ... GROUP BY k UNION ALL SELECT k, n ...`.

**Mended: the order of reading.** A parameter gets its type from the first use that converts it, so the binder now reads in PostgreSQL's order (`bind/parameter.rs`).
- Windows come after `LIMIT`, those that no call names too, and their `ORDER BY` before their `PARTITION BY`. For that, a statement with a window is bound twice when it is described: once for its parameters' types, and then with them.
- `FILTER` comes before an aggregate is chosen, and its `ORDER BY` after. `GROUP BY` comes before `DISTINCT ON`. `BETWEEN` is one comparison after another. The constants of `IN` come before its other items.
- A bare literal or parameter in the select list becomes `text` early only if it is a key.
- The queries of `WITH RECURSIVE` are read in PostgreSQL's order, and an attempt that is given up leaves no types behind.
- A use that was read with no type must be converted to the type that the parameter has by then, or the statement fails with 42P08, as `SELECT $1 ... WHERE n = $1` does in PostgreSQL.

**Test.** `analytic/statements`: `a_parameter_that_is_used_twice_gets_postgresqls_type` compares the types or the error for the pairs of `parameters.txt`. Ten more cases in `corners.sql`, of which 7 differed, and `sql/parameter_is_typed_out_of_turn`.
All three were seen to fail without the fix. A construct that is not in `parameters.txt` has its order from reading alone.

**Cost.** The second binding, which was not timed. A named window that no call uses can now be the reason for a refusal.

What it mended beside has numbers of its own: [W47](W47-parameter-in-a-window-divides-as-an-integer.md), [B69](B69-between-refuses-a-parameter-used-twice.md) and [B70](B70-literal-in-a-grouped-side-of-a-union.md).

**The order of reading was checked independently.** Some 1,200 new statements were prepared and run on PostgreSQL, on 9498a74 and on the fix: named, nested and correlated windows, grouping sets, `FILTER`, recursion, views, `LATERAL`,
set operations, volatile calls, and parameters beside columns of 18 types. 28 ran as a role with column privileges, row security and a revoked function, and nothing was checked less. 77 agreed with PostgreSQL that had not. No answer became wrong.
- The fix had caused [C40](C40-inherited-windows-are-read-again.md). The check also found the older [W48](W48-window-that-no-call-uses.md). Both are mended.
- It cost two rare errors, which stay. A negative or null frame offset fails also in a window that no call uses. An aggregate in a subquery is refused if it reads an outer column, and its own query's only in the window of a further subquery.
- 6,000 generated queries ran on the fix, and the next 4,000 with those two mended (seeds 7,450,000 to 7,460,000). Two differed, and do so on 9498a74. In seed 7,455,497 only PostgreSQL casts an infinity that the result does not need,
  and in 7,458,871 each side meets another bad value first. [docs/sql.md](../../docs/sql.md) leaves both open, but the test excuses only errors of class 22, and PostgreSQL's are 0A000 here. The test was left as it is.
- A column that was never scanned needed no privilege, as before. That is [B71](B71-column-that-is-never-scanned.md), and mended.

**Mended: three rare places.** That check found them, and they are older than the fix. PostgreSQL rejects each, and we answered.
- `string_agg(DISTINCT 'a', ',' ORDER BY 'a')`. Under `DISTINCT`, a key that has no type is refused with 0A000.
- `$1 COLLATE "C"` as a column of a recursion's first term. PostgreSQL gives it no type in any side of any set operation, so it is refused in all of them.
- `lag($1, 1, a_domain)`. An untyped value now enters the domain as an untyped default did (W39): a literal is checked and rounded, and a parameter is refused.

**Test.** `sql/untyped_value_in_a_rare_place`, and seven cases in `corners.sql`, with three that must be answered. The statements were seen to differ without the fix.
The script's second control ran the `lag` with an allowed value. That is refused now too, so the control declares its parameter. The three statements that it tests are unchanged.

**Cost.** Refused, though PostgreSQL answers: that `lag` with an allowed value, and `count(DISTINCT 'a' ORDER BY 'a')`. A cast gets round both. A literal that the domain forbids fails even if no row takes it.

**Checked independently**, with [B71](B71-column-that-is-never-scanned.md). Statements with `lag` and `lead` of parameters, literals and domains, with `DISTINCT` aggregates and with `COLLATE` had PostgreSQL's rows or error, or were refused.
Of those that PostgreSQL answers, only `lag($1, 1, a_domain)` is newly refused. `lag(x, 1, $1)` is answered as before, unless `x` is of a domain.
- The script is as strict in what it tests. With the new control it fails on 9498a74 in all three statements, and it passes with the fix.
- The control itself asks less: the old one required an answer to the untyped `lag` with an allowed value. That was wrong of it. The script allows a refusal, which comes when the statement is prepared,
  before any value is known, and [docs/sql.md](../../docs/sql.md) already refused a parameter that would be of a domain. The new control still requires PostgreSQL's rows for that call on that table.
