# W42: `import` built an index under other settings than its database has

**How it showed.** In the check of [W27](bug-W27-import-changes-answers.md). A database had stored the time zone of Tokyo, and an index on a timestamp's day, by a function that is declared immutable.
The copy was called equal, and gave the rows of that day in UTC.

**Cause.** The copy got its stored settings only with its name, after its indexes were built.

**Fix.** The draft has from the start those that decide how a value is converted: the time zone and its abbreviations, the styles of dates and intervals, the output of floats and bytes, and the text search
configuration. `PGTZ` and `PGDATESTYLE` do not override them. The others still come last, since a role or a path would change what the restore does.

**Test.** `operating/importing`: `an_index_is_built_under_the_settings_that_its_database_has_stored`, which failed before. A source with five such settings, and defaults of those types, gave an equal dump.

**Cost.** None. An index whose function depends on any other setting, or on one of a role's, is built without it. This fix has not been checked by another.
