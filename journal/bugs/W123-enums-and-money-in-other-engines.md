# W123: other engines compared enums by their labels, and divided yen by 100

**Found by** independent testing of the admitted wrong answers.

**Cause.** An enum was a `string` under its own name, so `level >= 'medium'` and `max(level)` went by the alphabet. `money` had two decimals under any `lc_monetary`.

**Fix.** An enum is `c__text`, by the rule of [W120](W120-names-that-columns-give-up.md). `money` is `c__as_dollars` unless the database's `lc_monetary` is one under which the analytic endpoint computes with it.
The catalog decides that as it answers, so a new setting writes no rows.

**Not mended.**

- `queue = 'ab  '` on a `char(4)` finds nothing. PostgreSQL matches both that and `'ab'`, and no one string equals both. Only renaming every `char(n)` would end it.
- pyiceberg's `weight > 5` leaves out NaN. The value is right, and the comparison is the client's.
- pyiceberg's `!=` and `NOT IN` give the rows of files that are older than the column. Only writing the table anew for every added column would end it, and the manual promises that this writes no rows.

**Cost.** Queries must use the new names, also for a currency that has two decimals.

**Tests.** `exactness comparisons::a_name_that_a_column_has_given_up_cannot_be_read` for enums, and `tests/bugs/answers/duckdb_divides_yen_by_a_hundred.sh`.

## Why nothing that is served changes the rest

By pyiceberg 0.12's source:

| Filter | What it does |
|---|---|
| `weight > 5` | Hands the comparison to Arrow, whatever the metadata says. Only another value, or no column of that name, would change the answer |
| `kind NOT IN (2, 3)` | Negates Arrow's `is_in`, which is false for a null. So writing the table anew would not help |
| `kind != 2` | Skips no file by its counts of nulls. For a file that lacks the column it compares the field's default. A default would have to equal every literal, and the rows would then read as that |

And an Iceberg string has no collation, so DuckDB cannot be told that `'ab'` and `'ab  '` are equal. [The manual](../../docs/iceberg.md#an-engines-own-rules) has all four.

**Shown without Tidemark.** `tests/bugs/answers/engines_own_rules_need_no_tidemark.sh` has pyiceberg write a table of its own, and gets the same three answers. It also has DuckDB declare a `char(4)` of its own, for which no stored string equals both literals.
Only `!=` on an added column could be changed by what is served: writing the table anew for each new column, which the manual promises not to do.
