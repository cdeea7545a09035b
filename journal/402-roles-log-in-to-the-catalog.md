# Roles log in to the Iceberg catalog

**Problem.** One token read every table, and the files needed the bucket's keys, which read the log and every password's verifier too.

| Option | Why not |
|---|---|
| The store's own short-lived keys, for a table's prefix | Only some stores have them. A prefix has dropped columns and earlier files, and a key outlives a `REVOKE` |
| The store's signed URLs | pyiceberg reads no `http` paths, and they too outlive a `REVOKE` |
| **The node's [signed paths](400-snapshots-from-a-query-node.md), checked against the grants at each request** | Chosen. All a role's bytes pass through a query node |

**Login** is OAuth 2's client credentials, which DuckDB, pyiceberg and Iceberg's Java client all send with no plug-in. The node hashes the password itself, two at a time, and counts wrong ones as the analytic endpoint does.
A token and a path have the role's oid and a mark of its verifier, and are kept nowhere. So they are good on every node, and end with the password. A verifier's salt keeps a later role with the same oid out.

**A file shows more than its table.** It keeps dropped columns, and a parent's snapshot lists its heirs' files, with their own columns. `SELECT` on the table gives neither in PostgreSQL.
Such a file is converted for the role, by the code that converts files for a new default. That has a bound, and beyond it the role is refused. Deleted rows stay in the files, as the analytic endpoint shows them in the past.

**Test.** `tests/regress/security/catalog_gives_a_role_only_its_tables.sh` withdraws the right in nine ways, and at once tries the old token, and the old paths on two nodes. It also passed with Spark 3.5.7.
