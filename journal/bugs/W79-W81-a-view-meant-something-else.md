# W79 to W81: a view meant something else than its query

**Found** by independent testing of clients, by reading the code that writes a view's stored tree back as SQL.

| | Cause | Now |
|---|---|---|
| W79. After `ALTER TYPE`, `sum(qty)` was the sum of `price` | A function's columns were named by place. The tree numbers them as the type did when the view was made, dropped fields included | Each present field is named by its number, and the ordinality by the old width |
| W80. `IS DISTINCT FROM NULL` of a composite tested each field | It is stored as a null test, with a flag that was ignored | The flag chooses the spelling |
| W80. `<> ALL (ARRAY[(SELECT …)])` | It was written as `NOT IN ((SELECT …))`, which is a set of rows | A list of one keeps `ALL` |
| W80. One expression as two keys of grouping sets | Both had one text | Refused, as the query itself is |
| W81. An outer column in a `ROLLUP` | PostgreSQL takes it for a parameter, and never makes it null | Refused, as a constant is |
| W81. `(a, b)::pair IN ((1, 3)::pair)` | PostgreSQL goes field by field for one item, and by records for several constants | Refused |

**The kind.** Thousands of generated queries were compared with PostgreSQL, and no generated view. `generated_views_get_the_same_answers` now asks the grammar's
queries through views. That grammar lacks these constructs, so each also has a line in `analytic/corners.sql`. The three scripts failed before the fix.

**The fix did not reach stored clusters**, as its independent check found. A cut stores each view's SQL, and followers get only changes to it, so the old text lived on. A catalog from
before format 8 is now asked for anew, and its own views are refused, which shows only at the very position of an old cut. `scripts/try-upgrade` does not cover this; it was checked once against `dedc42e`.

Planning from the stored tree, with no SQL between, would end the kind. It would take a second binder, and was not tried.
