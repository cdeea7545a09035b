# W126: `import` built an index with other entries

**Found by** independent testing of the import.

**How it showed.** A GIN index on a function that reads the writer's text search configuration found no row in the copy. Nor did a B-tree whose function reads an application's setting from `postgresql.conf`. Both imports exited 0.

**Cause.** [W42](W42-an-index-built-under-other-settings.md)'s comparison looks keys up, which only a B-tree can do, and the others were only named. No catalog lists an application's own settings, so one from the file stayed in force during the comparison.

**Fix.** An index that cannot be looked up has its keys computed in the copy, as its table's owner, under the copy's settings and under others. Those are the values that the source's roles and files have, the time zones at both ends,
and a path with the extensions' schemas. Any difference or error fails the import.
An application's settings are found in the files, and by the names that functions give to `current_setting`.

| Option | Outcome |
|---|---|
| Refuse every such index | It refuses the common trigram index on a wrapper of `unaccent` |
| Look rows up by each operator class's own operator | `tsvector` has none that takes its own type, and `@>` can find all rows for each |
| Compute them at the source | Built first. It cannot act as the owner on a standby, and a third role can change what a name means there. So it refused, or only named, everyday indexes |
| Use the roles' stored paths | That was [S17](S17-a-stored-path-shows-a-user-anothers-rows.md) |

**Cost.** Three readings of 10,000 rows for each such index, or 4 to 11 of the whole table if the source has other values. A cutover repeats them. Not timed.
An index whose function depends on the time zone is refused, unless it is a B-tree, even if all writers had the database's.

**Tests.** `tests/bugs/answers/import_builds_a_wrong_gin_index.sh`, `tests/bugs/answers/import_misses_a_setting_of_the_sources_file.sh`, and `an_index_that_would_get_other_entries_is_named`.

## Settings that only a writer's session had

Those leave no trace, and only a few were tried, on 10,000 rows. Now an index that cannot be looked up must not depend on any.

| What was missed | Now |
|---|---|
| The styles of dates, floats, `bytea` and XML, and zones' abbreviations | Each is tried with two values |
| A row beyond the first 10,000 | All rows are read |
| An application's own setting | No trial can find the value that matters. So the index is refused if a function that it may call has `current_setting` of a name that none of them sets |
| The text search configuration | Three are tried. Refusing whatever depends on it would refuse an everyday wrapper of `to_tsvector(text)`. So each word of such a GIN index is looked up at the source, and so are the stop words that another configuration would have kept |

**Cost.** Three readings of the whole table for each such index, and the lookups. A cutover repeats them.
At first each text search configuration had readings of its own on both sides, up to ten in all, and each lookup read the pending list. A cutover of 50,000 rows with four such indexes then took 25 s.
It takes 9 s now, and took 4.5 s on 1669b5b: one run each, on a busy machine.
A GiST index that goes by the configuration is refused, even if every writer had the database's.

So is one whose function has `EXECUTE`.

**Test.** `tests/bugs/import/index_goes_by_a_writers_session.sh`, which fails on 1669b5b.

## A library's settings

A function in C was taken at its word, so a wrapper of `pg_trgm`'s `%` was indexed under another threshold. Refusing each call of a `STABLE` one would refuse the usual wrapper of `unaccent`.
Now the two trials also load the extensions' libraries, and put each user's setting that is named after an extension at its least and at its greatest value. That takes no further reading.

A setting that is a text has no such values, and one under another prefix is not found. No function of `contrib` is known to give other results by one, so no script shows that.

**Test.** `tests/bugs/import/index_goes_by_a_librarys_setting.sh`, which failed before.

**Open.** No trial can find the text that matters, and the source has no record of what a writer's session had. What is left is to refuse each index that may call a function in C of a library with such a setting.
That would refuse sound indexes for a setting that their function never reads, and no library here could show either case. It was not built. A value that a role or a file stores is tried, unless the library is preloaded.
