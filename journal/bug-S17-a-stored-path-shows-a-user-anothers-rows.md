# S17: a user's stored path showed that user another's rows during an `import`

**How it showed.** In the check of the second fix of [W42](bug-W42-an-index-built-under-other-settings.md). The superuser's table had an index on a function that calls `lower` without a schema. A role with only `INSERT` on it
had its own `lower`, and stored a path for itself that finds that first. The function put each argument into `application_name`, and the role read both rows in `pg_stat_activity`, from another database of the cluster.
At the source, its function saw only the row that the role had inserted.

**Cause.** That fix computed each index again under the path of each role that may write the table. Holding a function to its word keeps it from reading more. It does not keep it from telling what it was given:
by a setting, by the time it takes, or by whether the import fails.

**Fix.** That comparison is taken out. No release had it.

**Test.** `operating/importing`: `a_users_stored_path_shows_its_function_no_row`, which failed before. It replaces the comparison's own test. The case by hand shows no row now.

**Cost.** W42 is open for all that the comparison had caught. The code is again what it was before that fix; the removal has not been checked by another.
