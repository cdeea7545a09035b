# W128: a temporary table stored other values

Found by independent testing of analysts' sessions and of the admitted wrong answers.

| How it showed | Cause | Fix |
|---|---|---|
| `INSERT … SELECT f('abc')::pg_catalog.bpchar` stored `a` | The library that turns a tree into text wrote `char` | The text is parsed again, and refused unless it gives the same tree |
| `COPY` in LATIN1 converted escaped bytes, and missed its word for null | Lines were split before the conversion | They are split after it |
| A column lacked the scale that PostgreSQL takes from its plan | The row store described the query and not the plan. The engine's guess missed conditions inside functions | The shim compares the plan's modifiers with the description's, and refuses with 42P18. The engine doubts every condition that constants may settle |

**Cost.** A second parse for such statements in the row store.

**The catalogs.** The shim refuses a query that reads `pg_class` and compares something with a temporary table's name, or passes that to `to_regclass`. It knows the types, so a table named `r` does not break psql's `relkind = 'r'`,
as a search of the text would have. A list of all tables still lacks them: that takes rows in a dozen catalogs of a server that cannot write.
`READ ONLY` now protects them as in PostgreSQL. `tests/bugs/answers/catalogs_deny_a_temporary_table.sh` shows both, and fails at d792f16. [B197](B197-a-temporary-table-refuses-a-case.md) has replaced the refusal for a scale.

**Test.** `analytic fallback::a_temporary_table_stores_postgresqls_values_or_none`, which fails at 2422e60.

**The list of tables** stayed open at first. A refusal was built, of every query on `pg_class` in a session that has a temporary table, but `\d` of a lasting table then failed too.
It is mended by [271](../271-the-catalogs-beside-a-temporary-table.md), which also replaces the search for a table's name: a query is refused unless its conditions rule the missing rows out.
