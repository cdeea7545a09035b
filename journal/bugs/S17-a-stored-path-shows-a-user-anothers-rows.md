# S17: a user's stored path showed that user another's rows during an `import`

**How it showed.** In the check of the second fix of [W42](W42-an-index-built-under-other-settings.md). The superuser's table had an index on a function that calls `lower` without a schema. A role with only `INSERT` on it
had its own `lower`, and stored a path for itself that finds that first. The function put each argument into `application_name`, and the role read both rows in `pg_stat_activity`, from another database of the cluster.
At the source, its function saw only the row that the role had inserted.

**Cause.** That fix computed each index again under the path of each role that may write the table. Holding a function to its word keeps it from reading more. It does not keep it from telling what it was given:
by a setting, by the time it takes, or by whether the import fails.

**Fix.** That comparison is taken out. No release had it.

**Test.** `operating/importing`: `a_users_stored_path_shows_its_function_no_row`, which failed before. It replaces the comparison's own test. The case by hand shows no row now.

**Cost.** W42 is open for all that the comparison had caught. The code is again what it was before that fix.

**Checked independently**, on 9498a74. The database's owner stored paths for itself, for the database and for the empty one that was replaced, and a text search configuration of its own. It put its own `lower`, `md5`, `||`, `format`, `setval`,
`current_setting` and `pg_namespace` into three schemas. Each logged its role, its argument and what it could read. The superuser's and a third role's indexes, checks, statistics, generated columns, partition key and materialized view
called such names without a schema. An ordinary query by the superuser did spring the trap.

In four imports, as the superuser and as a role that may only read, none of that code ran at the source. In the copy it ran only as its owner, on its own rows, and read no others. The dumps were equal, as for pgbench's tables with 500,000 rows.
A stored `role` failed the import with "permission denied".
