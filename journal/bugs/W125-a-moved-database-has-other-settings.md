# W125: a moved database had another time zone, role setting or enum label

Found by independent testing, in three ways.

| How it showed | Cause | Fix |
|---|---|---|
| A view gave 1 January where the source gave 2 January | `initdb` puts the time zone and `DateStyle` in `postgresql.conf`, which was not read | Each convention in which the source's server differs from the cluster is stored for the database, before indexes are built |
| A role that was new at the cutover read another schema's table | Settings `IN DATABASE` were copied only once | [S22](S22-cutover-brings-back-withdrawn-rights.md) |
| Labels were swapped and swapped back, and the copy kept the other value | The stream has the label of its moment | The comparison keeps writers out ([L58](L58-a-cutover-without-a-comparison.md)) |

**Cost.** The copy may have stored settings that its source's database lacks. `import` names each.

**Tests.** `the_conventions_of_the_sources_server_come_along`, and the finders' three scripts.

## The rest

| What was left | Fix |
|---|---|
| Readers saw a swapped label until the cutover failed | Before each commit, the follower looks at the `xmin` of every label, and stops once two of one type have changed. One renamed label cannot take another's name, so undoing that still works |
| The URL's role's own value hid the server's, which was only named | A superuser reads the files. For another role the import fails, until the setting is stored for the cluster's database |
| `ALTER ROLE ALL SET` was only named, and the server's `search_path` was lost | They are stored for the database, with a few more settings that change what a statement means, and an application's own if the files can be read |
| A later change of the source's file | [W144](W144-import-forgets-some-conventions.md) |

`lc_numeric` and `lc_time` are carried unless they are American or British. No test has that, since the test machines have no other locale. `initdb` sets them on nearly every server, and the analytic endpoint honours no value but C.

**Tests.** `the_conventions_of_the_sources_server_come_along`, and `tests/bugs/import/reader_sees_a_swapped_enum_label.sh`.

## A reader that is no superuser

PostgreSQL lists an application's own settings nowhere, and only a superuser reads the files. But anyone may ask for one by name. So every dotted constant of the database's functions, views, policies, defaults,
checks and triggers is asked for, and carried if it is set. The stored trees are searched as bytes, since printing one waits for its table's lock. If the reader has its own value, the import fails and names the setting.
A superuser's import now asks in the same way, where it used to drop a value from the command line or from a file that was edited since it was loaded.

**Test.** `tests/bugs/import/reader_leaves_a_named_setting_behind.sh`, which fails on 1669b5b.

**Open: no fix is known.** A setting that only the application's own queries name: `tests/bugs/import/reader_leaves_an_unnamed_setting_behind.sh`. To such a reader, a server with it and one without it answer every
question alike, unless the question has the name. So the import can neither carry nor name it. Refusing every reader that is no superuser would refuse all hosted sources.
