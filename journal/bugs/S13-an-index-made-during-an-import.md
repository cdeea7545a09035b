# S13: an index that is made during an import ran its function at the source

**How it showed.** In the check of S2. An ordinary role of the source made an index while `import` was at another table. Its function ran there as the superuser.
So could a view that took a table's name: W36's look at the name came after the read.

**Cause.** `import` looked at indexes and statistics once, and later read each table by a query, whose planner evaluates them. Its locks keep out neither new ones nor a new name.

**Fix.** A table is read by a plain `COPY`, which plans nothing. Where only a query will do (a materialized view, generated columns, pieces of a large table), it runs within a temporary
`SECURITY DEFINER` function of the relation's owner, through a temporary view whose table is checked first. Nothing follows it in the session, and nothing is committed.
The reader plans a query itself only if the owners of the relation and its schema have its rights anyway. Where neither can be done, there is no query.

This also lets in a materialized view whose index names its owner's own function or type, which was refused.

**Tests.** `operating/importing`: `what_a_user_makes_during_an_import_runs_at_the_source_as_that_user`, and `security/index_made_during_an_import_runs_at_the_source`. Both failed before.

**Cost.** Each such query takes a transaction ID at the source, and leaves a few dead rows in its catalogs; not measured. On a standby, for a reader without the owner's rights, or where an event trigger
would fire, an ordinary role's materialized view is refused. Its tables are then copied in one piece each, and `import` says that their generated columns were not compared.

**Not taken.** `SET ROLE` can be undone by the function. A stronger lock cannot be taken on a materialized view, nor on a standby. A second look just before the query only narrows the race.

**Checked independently.** A literal in a piece's condition still ran a user's code as the superuser: [S14](S14-a-view-takes-a-large-tables-name.md). The function itself held. Code within it could not reset its role or
authorization. It could undo `READ ONLY`, by a reset, and then replace the function, queue a deferred trigger and declare a held cursor, but none of those ran and nothing was committed.

A schema with eight extensions, checks, generated columns, partitions, heirs, row security and eight materialized views came with an equal dump: as a superuser, and as its owner from a primary and from a standby.
So did a table of two pieces with a generated column. The refusals under Cost meet ordinary sources, and are listed as [B54](B54-import-refuses-ordinary-sources.md).

**Checked independently, again.** Relations and columns with the names of the temporary view and its aliases, and a view without columns, came in. The holes were in `pg_dump`'s own queries: S15 and S16.
