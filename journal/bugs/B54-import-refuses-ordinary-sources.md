# B54: `import` refuses ordinary sources since the fixes of S13 and S1 (open)

**How it showed.** In the check of those fixes (`command/import_refuses_ordinary_sources`). a6a0212 took each of these. Then each was an error that names the relation:

| The source | A way round |
|---|---|
| Has any materialized view of an ordinary role, and is a standby, or is read by a role with only `pg_read_all_data` | Import as the owner, which works on a standby too, or as a superuser from the primary |
| Has such a view in another role's schema, and an event trigger, and is read by the view's owner. The error's advice to import as the owner is no help here | Import as a superuser from the primary |
| Has a superuser's table whose check calls a function that reads a table, even `pg_timezone_names` | Give the table to an ordinary role (not tried on this case) |

**Cause.** Only a query reads a materialized view, and its planner runs what the owner's indexes name. [S13](S13-an-index-made-during-an-import.md)'s function takes DDL and the owner's rights.
[S1](S1-commands-run-users-code.md) holds every check of a superuser's table, since nothing records who wrote it.

**Two are mended.**

- A check of a superuser's table that calls a superuser's function is not run while rows are loaded, like a domain's (`import/src/precautions.rs`). So it lends nothing, and needs no other table's rows. One that also names a user's
  function, or a volatile one that not everyone may call, is run and held as before.
- For the reader's own materialized view, an event trigger may fire if its function is a superuser's or the reader's. It runs with those rights at each refresh too.

The tests are `a_superusers_check_that_looks_a_value_up_comes_in_and_is_not_run` and `an_owner_imports_its_view_beside_a_superusers_event_trigger` in `operating/importing`. Both failed before, and the script's
last two cases now pass.

**Cost.** The rows are not tested against such a check again. The trigger sees a temporary view and function that are never committed, and may draw a sequence's numbers for them. One that fails, fails the import.

**Open: a standby's superuser, and a role that may only read.** [S16](S16-a-table-takes-an-extensions-tables-name.md) refuses the same two readers an extension's table with a condition, in an ordinary role's schema.
These were tried on a stock PostgreSQL 15.20, and each ran the owner's function with the reader's rights:

| Attempt | What happened |
|---|---|
| Keeping new indexes out by a lock. A prepared `DELETE` takes one without any privilege | `CREATE INDEX` waited, but `CREATE STATISTICS` did not, and its expression ran as the reader |
| `SET SESSION AUTHORIZATION` to the owner, on a standby | A function with `SET session_authorization` became the superuser again |

These were only considered:

- Refreshing the view in the copy. Its rows would not be the source's, which was W27.
- Planning as the reader if no index names a user's code. That is S13 again. S15's way binds the name, but the planner still looks up the indexes anew.
- Pausing the standby's replay around the planning. An import that dies then would leave it paused.
- Letting a held function read. A user's check could then tell what it had read by how often it scans another table.

**Checked independently.** The two tests, and those of S1 and S13 in `operating/importing`, were run again. Reading found that neither mend lends any rights: a check that is not run calls nothing, and the trigger has only
the rights of a reader who is the view's owner. No new trap was run against them. The first mend had broken an extension's exclusion constraint: [B60](B60-import-fails-on-ordinary-sources.md).

**From 18 on**, `COPY` takes a materialized view and plans nothing, so any reader can import one. Before 18 it stays open.
