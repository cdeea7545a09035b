# S16: a table that took the name of an extension's table ran its owner's code at the source

**How it showed.** With [S15](S15-a-table-takes-a-sequences-name.md). An extension's table was in an ordinary role's schema, and had a condition on the rows to dump. That role swapped two schemas after the snapshot,
and its index's function ran as the source's superuser.

**Cause.** `pg_dump` reads such a table by a query on its name.

**Fix.** While `pg_dump` runs, a session holds a lock on each table whose rows an extension has dumped, and looks at its name before and after (`import/src/extensions.rs`). A superuser on a primary also locks the row of an
ordinary role's schema, which keeps its name. Any other reader refuses a table with a condition, unless the owners of the table and its schema have its rights anyway. All refuse one that another ordinary role owns.

**Test.** `operating/importing`: `an_extensions_table_keeps_its_name_while_it_is_dumped`, which failed before. By hand, an extension with two such tables and a sequence came in as a superuser, and as the database's owner,
also from a standby.

**Cost.** A `GRANT` on such a schema, or a change of its name, waits for the dump. The refusal meets ordinary sources, and is listed under [B54](B54-import-refuses-ordinary-sources.md).

**Not taken.** S15's way: the condition's literals would be read by the types of whatever has the name, as in S14.

**Checked independently.** Its test was run again. An extension made like PostGIS, in the schema `public` of an ordinary role's database, gave equal dumps as a superuser, and as that role, also from a standby.
A role that may only read was refused, as B54 says. Reading found no way to run code. Where the schema is not locked, the copy could get another table's rows: [W46](W46-an-extensions-table-gets-other-rows.md).
