# W42: `import` built an index under other settings than its database has

**How it showed.** In the check of [W27](W27-import-changes-answers.md). A database had stored the time zone of Tokyo, and an index on a timestamp's day, by a function that is declared immutable.
The copy was called equal, and gave the rows of that day in UTC.

**Cause.** The copy got its stored settings only with its name, after its indexes were built.

**Fix.** The draft has from the start those that decide how a value is converted: the time zone and its abbreviations, the styles of dates and intervals, the output of floats and bytes, and the text search
configuration. `PGTZ` and `PGDATESTYLE` do not override them. The others still come last, since a role or a path would change what the restore does.

**Test.** `operating/importing`: `an_index_is_built_under_the_settings_that_its_database_has_stored`, which failed before. A source with five such settings, and defaults of those types, gave an equal dump.

**Cost.** None.

**Checked independently.** Its test was run again. An index was still built without an application's own setting, a role's settings, and any path. So a function that compares a `citext` compared it as text, with nothing stored at all.

**What was left** (`command/import_builds_an_index_under_other_settings`). The import succeeded, and did not name such an index.

**An attempt that failed.** Each index that calls a function which is not compiled was computed again under the database's path and settings, and under those of each role that may write its table. A difference failed
the import. That caught those three cases, but for functions that read a table, are `SECURITY DEFINER` or are in an untrusted language. It was taken out, since it showed a user the rows of a table that the user may not read:
[S17](S17-a-stored-path-shows-a-user-anothers-rows.md).

These were only considered:

- Building under a stored path. That is S1 again.
- Keeping the comparison for settings other than the path. It would still evaluate users' expressions in the superuser's statement, under settings that they choose, and had no check of its own.
- Refusing every such index. That would refuse a source for any index on a function that is not compiled, since the path always differs. Older tests require that those come in.

The removal was checked independently: see S17.

## The second fix: ask the source's own index

Independent review showed that the comparison needs no user's settings, which is what had caused S17. The source's index already holds the keys as its writers
computed them. So `import/src/indexes.rs` computes each key at the source, under the settings that `pg_restore` will have, and looks it up there. A difference fails the import
before any row is copied, and names the indexes.

- **Who runs it.** The table's owner, in a `SECURITY DEFINER` function of a read-only transaction that is never committed. The query is parsed there too, since a literal of an
  array of domains runs a check while it is parsed. An index that involves a third role's function or schema is only named.
- **One lookup for each key, not for each row.** The review's trial looked each row up, which is quadratic for a key such as a boolean. Rows are grouped by key, and each group's
  count and digest of addresses is compared. A partial index is also counted whole, which finds entries that the copy would lack.
- **Nulls.** `IS NOT DISTINCT FROM` cannot use an index, and an `OR` becomes a filter that computes the key again, and so always agrees. Each pattern of nulls has a branch of its own.
- **The planner may take another index,** which would also always agree. So "the same" needs as many scans of this index, by `pg_stat_get_xact_numscans`, as there were keys. Otherwise it is named.
- **Not compared:** GIN, GiST and the rest have no lookup that must find a row by its own key. `amcheck` would do it for B-trees with less code, but has to be installed at the source.

**Test.** `operating/importing`: `an_index_that_would_get_other_entries_is_named`, which fails on the older build. It has a role's time zone, the path, a wrapper in `LANGUAGE internal`, a key that
turns null, predicates that gain and lose rows, and honest indexes that must pass.

**Cost.** One scan and one lookup for each distinct key, for each such index, while the source's snapshot is held. Not measured at size. A source whose index is already stale is refused until it is reindexed.

**Checked independently.** The comparison ran with the source's stored `app.x` in force, and the build without, so a function on `current_setting('app.x', true)` passed. Such settings are now emptied for the
comparison, since a session cannot unset one. One that is only in the source's configuration file cannot be listed, and still passes. docs/limits.md says so.
The same check found an index on a user's operator class neither compared nor named, and two sound ones refused: `citext` under `text_pattern_ops`, and a composite of nulls. Keys are now grouped as
their class's type, and the other two kinds are named.
