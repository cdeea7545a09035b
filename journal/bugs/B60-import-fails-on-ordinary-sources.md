# B60: `import` failed on three kinds of source after the fixes of S15 and B54

**How it showed.** In the check of those fixes. Each was an error, and left no database.

| The source | Cause | Fix |
|---|---|---|
| Has 13,500 sequences with long names: "Argument list too long" | `pg_dump` got an argument for each, as for each table | It gets one for each schema, and a few more beside an extension's tables: the shortest beginnings of names that those do not share |
| Is a standby, and has an unlogged sequence | It cannot be read there. `pg_dump` had passed over it | It starts anew, as before, and as it would on that standby |
| Has an extension that makes an exclusion constraint | A suspended check is marked as one, and all so marked were made checks again | Only those that have an expression are |

**Test.** `operating/importing`: `the_arguments_of_the_dump_do_not_grow_with_the_sequences`, `a_standby_with_an_unlogged_sequence_comes_in` and `an_exclusion_constraint_that_is_there_before_the_rows_stays_one`,
which all failed before. By hand, tables whose names begin like an extension's, or hold quotes, stars and line breaks, gave equal dumps. The 13,500 sequences came in.

**Cost.** None.

**Checked independently.** Its tests were run again. A source with 17 tables, among them a partition, an heir, a materialized view, an unlogged table and names with `|`, `?`, `$`, `*`, a quote and a backslash, gave an equal dump,
with its sequences and a large object. With two of those tables given to an extension, `pg_dump` took the patterns and gave the rows of exactly those two. The other two fixes were only read, beyond their tests.
