# W128: a temporary table stored other values

Found by independent testing of analysts' sessions and of the admitted wrong answers.

| How it showed | Cause | Fix |
|---|---|---|
| `INSERT … SELECT f('abc')::pg_catalog.bpchar` stored `a` | The library that turns a tree into text wrote `char` | The text is parsed again, and refused unless it gives the same tree |
| `COPY` in LATIN1 converted escaped bytes, and missed its word for null | Lines were split before the conversion | They are split after it |
| A column lacked the scale that PostgreSQL takes from its plan | The row store described the query and not the plan. The engine's guess missed conditions inside functions | The shim compares the plan's modifiers with the description's, and refuses with 42P18. The engine doubts every condition that constants may settle |

**Cost.** A second parse for such statements in the row store.

**Not mended.** The catalogs still deny a temporary table, and `READ ONLY` does not protect one. Refusing each catalog query that has its name in a literal was considered, and dropped:
a table named `t` or `r` would break psql's `\d`, which compares `relkind` with those letters.

**Test.** `analytic fallback::a_temporary_table_stores_postgresqls_values_or_none`, which fails at 2422e60.
