# S723: old paths gave a dropped column, and a closed database told its tables' names

**Found by** independent testing of what other engines read, at 6473b158.

**How it showed.** After `REVOKE`, `DROP COLUMN ssn` and `GRANT`, a role's earlier paths worked again, and had `ssn`. A role without `CONNECT` got 403 for a table that exists, and 404 for one that does not.

**Cause.** A path was checked against the columns that its table has now, and not those of its file. And the request for a table looked the name up before any right.

**Fix.** A path is signed with its columns' numbers, and with whether it was made for an owner. If it may show more than the table now has, only an owner may use it. That also ends an earlier owner's paths.
`Catalog::open`, which every request goes through, checks `CONNECT` and `pg_hba.conf` before it opens a position.

**Cost.** Paths have a new version, so a scan that spans the restart of its query node must load the table again. So must a role's scan that spans a `DROP COLUMN`.

**Tests.** `lake/old_paths_give_a_dropped_column.sh` and `lake/role_probes_a_closed_databases_names.sh`.
