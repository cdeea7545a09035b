# B54: `import` refuses ordinary sources since the fixes of S13 and S1 (open)

**How it showed.** In the check of those fixes (`command/import_refuses_ordinary_sources`). a6a0212 took each of these. Now each is an error that names the relation:

| The source | A way round |
|---|---|
| Has any materialized view of an ordinary role, and is a standby, or is read by a role with only `pg_read_all_data` | Import as the owner, which works on a standby too, or as a superuser from the primary |
| Has such a view in another role's schema, and an event trigger, and is read by the view's owner. The error's advice to import as the owner is no help here | Import as a superuser from the primary |
| Has a superuser's table whose check calls a function that reads a table, even `pg_timezone_names` | Give the table to an ordinary role (not tried on this case) |

**Cause.** Only a query reads a materialized view, and its planner runs what the owner's indexes name. [S13](bug-S13-an-index-made-during-an-import.md)'s function takes DDL and the owner's rights.
[S1](bug-S1-commands-run-users-code.md) holds every check of a superuser's table, since nothing records who wrote it.

**No fix has been built.** These were considered:

- Refreshing the view in the copy. Its rows would not be the source's, which was W27.
- Planning as the reader if no index names a user's code. That is S13 again.
- Letting a held function read what everyone may read. Views such as `pg_stats` and `pg_settings` show the superuser more.
