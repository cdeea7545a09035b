# W42: `import` built an index under other settings than its database has (open)

**How it showed.** In the check of [W27](bug-W27-import-changes-answers.md). A database had stored the time zone of Tokyo, and an index on a timestamp's day, by a function that is declared immutable.
The copy was called equal, and gave the rows of that day in UTC.

**Cause.** The copy got its stored settings only with its name, after its indexes were built.

**Fix.** The draft has from the start those that decide how a value is converted: the time zone and its abbreviations, the styles of dates and intervals, the output of floats and bytes, and the text search
configuration. `PGTZ` and `PGDATESTYLE` do not override them. The others still come last, since a role or a path would change what the restore does.

**Test.** `operating/importing`: `an_index_is_built_under_the_settings_that_its_database_has_stored`, which failed before. A source with five such settings, and defaults of those types, gave an equal dump.

**Cost.** None.

**Checked independently.** Its test was run again. An index was still built without an application's own setting, a role's settings, and any path. So a function that compares a `citext` compared it as text, with nothing stored at all.

**Those now fail the import** (`import/src/indexes.rs`). For each index that calls a function which is not compiled, its entries are computed as they were built, then under the database's path and settings, and under those
of each role that may write the table. All must be equal. A role that only reads is left out: it gets from the copy what it gets from the source. So is a function that differs from itself, since the source's index is no better.

The test is `an_index_that_depends_on_a_path_or_a_writers_setting_fails_the_import`, which failed before. By hand, a wrapper of `unaccent`, a partial index on a partition, an exclusion constraint, a whole row and a random value
came in. Six traps on a database owner's path were all refused, and that owner's code ran only as the owner. This check has not been checked by another.

**Its cost.** Two scans for each such index, and one more for each different set of a writer's settings, up to 17 in all; not measured.

**Open** (`command/import_builds_an_index_under_other_settings`). The shim refuses the computation if the function reads a table, is `SECURITY DEFINER` or is in an untrusted language. The import then names the index and goes on,
as it does for a type with no binary form, or over 15 sets of writers' settings. It does not try settings that only tune the server, or those of a role that writes by a view, a function or `SET ROLE`.

- Running such a function unheld would run it, with its owner's rights, under a path that another role has chosen. That is S1 again.
- Refusing every such index would refuse a source for any index on a function that reads a table, since the path always differs. An older test requires that one comes in.
