# 271: A query on the catalogs must rule the temporary tables out

**Problem.** The row store answers queries on the catalogs, and has no rows for a session's temporary tables. A search for their names among a query's constants caught lookups, but every list was silently short ([W128](bugs/W128-a-temporary-tables-values.md)).

| Option | Verdict |
|---|---|
| Refuse every query on `pg_class` in such a session | Built earlier, and dropped: `\d name` and reflection failed |
| Add the rows | A dozen catalogs and the functions on them, in a server that cannot write |
| Run the query twice, once with a made-up row for each table, and refuse if the answers differ | Not built. It allows by default: `pg_table_is_visible` and `has_table_privilege` give null for a made-up oid, so `\dt` would give the same short list twice, unless each such function were imitated |
| **Prove from the conditions that the missing rows cannot count** | Chosen (`unlisted.c`). What it does not understand, it refuses |

Little is known of a missing row: its name, its kind, and which of its columns hold oids that no lasting object has. A condition rules it out if it is false for those values, or equates such an oid with a value from a relation that is already cleared.
The proof runs on each level of the query as the planner leaves it, so views, subqueries and parameters need no code.

Three things would have made it wrong:

- A condition above an outer join does not count for the nullable side. `LEFT JOIN pg_class … WHERE relname IS NULL` is false for the missing row, which changes the answer all the same.
- `current_schemas(true)` and `pg_my_temp_schema()` do not give the temporary schema here, so they prove nothing.
- `has_schema_privilege(nspname, …)` would fail for the made-up schema. Only leakproof functions and a list of those on strings are tried on made-up values.

The first version refused two everyday queries. JDBC's `getTables` has the kind and the schema in one `OR`, so a row's schema is now taken along with it.
psql's `\d index` has an `EXISTS`, which the planner tries a second time without its correlation.

It also refused asyncpg's lookup of types, and so each of its queries with an array, an enum or a composite (B292). An independent check found that, since no test ran asyncpg beside a temporary table.
The first guess was the lookup's recursion, but that was proved. What failed was `c.reltype = t.oid`: an index, a sequence or a TOAST table has no type, so its `reltype` is zero and not an oid of its own.
That is now known of the row, and no `pg_type.oid` is zero. Any other lasting value may be, as `typelem` mostly is, so the rule names that one column.
SQLAlchemy's `get_sequence_names` was refused because each name was tried as a sequence's. Now only those with `_seq` are, as all of a `serial` or identity column's have.

**Cost.** In a session with a temporary table: `\dt`, `\di`, `\dD`, a list of all types, and queries that are right but not provably so, such as one that filters a materialized `WITH` query on `pg_class` only outside it.

JDBC's `getTypeInfo` stays refused there. It lists all types, and in PostgreSQL the table's array type `_work` is among them, so e56d42f9's answer was short and no proof can pass it.
So does `get_sequence_names` with no schema, if a temporary table has a sequence.

A list of schemas alone was at first answered, without the session's own, since which `pg_temp_N` exist is chance in PostgreSQL too. But the session's own is no chance (W397), so it now needs the same proof.
`\dn` and SQLAlchemy's list leave out `pg_%`, and pass. JDBC's `getSchemas` asks for the session's own, and is refused beside a temporary table.

**Tests.** `query/catalogs_are_read_beside_a_temporary_table` has queries that must not be short, and queries of psql, dbt and `information_schema` that must be answered. It fails at e56d42f9.
`analytic tools::` now runs SQLAlchemy, pandas and JDBC beside a temporary table. `query/asyncpg_cannot_look_types_up_beside_a_temporary_table` runs asyncpg. dbt itself was not run.

## A table that is hidden

Checked independently: a lasting table with a temporary one's name was called visible, and printed without its schema, if a query reached it by its oid (W291).
Every function that prints a name has that fault, so no list of them is kept. While anything is hidden, all queries on the catalogs of tables and types are refused, and so is printing a `regclass`.
`current_schemas(true)` lacked the temporary schema. It is refused too, unless the query reads `pg_namespace`, as drivers' lookups of types do.
