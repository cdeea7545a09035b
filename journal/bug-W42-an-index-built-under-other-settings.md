# W42: `import` built an index under other settings than its database has (open)

**How it showed.** In the check of [W27](bug-W27-import-changes-answers.md). A database had stored the time zone of Tokyo, and an index on a timestamp's day, by a function that is declared immutable.
The copy was called equal, and gave the rows of that day in UTC.

**Cause.** The copy got its stored settings only with its name, after its indexes were built.

**Fix.** The draft has from the start those that decide how a value is converted: the time zone and its abbreviations, the styles of dates and intervals, the output of floats and bytes, and the text search
configuration. `PGTZ` and `PGDATESTYLE` do not override them. The others still come last, since a role or a path would change what the restore does.

**Test.** `operating/importing`: `an_index_is_built_under_the_settings_that_its_database_has_stored`, which failed before. A source with five such settings, and defaults of those types, gave an equal dump.

**Cost.** None.

**Checked independently.** Its test was run again. An index was still built without an application's own setting, a role's settings, and any path. So a function that compares a `citext` compared it as text, with nothing stored at all.

**Open** (`command/import_builds_an_index_under_other_settings`). The import succeeds, and does not name such an index.

**An attempt that failed.** Each index that calls a function which is not compiled was computed again under the database's path and settings, and under those of each role that may write its table. A difference failed
the import. That caught those three cases, but for functions that read a table, are `SECURITY DEFINER` or are in an untrusted language. It was taken out, since it showed a user the rows of a table that the user may not read:
[S17](bug-S17-a-stored-path-shows-a-user-anothers-rows.md).

These were only considered:

- Building under a stored path. That is S1 again.
- Keeping the comparison for settings other than the path. It would still evaluate users' expressions in the superuser's statement, under settings that they choose, and had no check of its own.
- Refusing every such index. That would refuse a source for any index on a function that is not compiled, since the path always differs. Older tests require that those come in.

The removal was checked independently: see S17.
