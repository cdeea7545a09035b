# A grant follows its table

**The problem.** The analytic endpoint applies today's grants at any position (journal 42). A table that had been dropped
had none, so it kept those of then. A reader from outside revoked a grant, replaced the table by a copy, and read the old one.
A column that was dropped before a grant on its table could be read too.

**How it got past us.** Our test changed grants and never the tables. We had asked "whose grants?" and not "on what?".
Asking that of every kind of object found five more ways, none of which needs a drop:

- A partition or heir that has been detached was still read with its old parent's grants.
- A table that has moved to a closed schema was still reached through the old one.
- A view counted as unchanged if its SQL was the same, though the names in it had passed to other tables or columns.
- `CREATE DATABASE … OID` lets any role with `CREATEDB` stand in for a dropped database.
- The PostgreSQL that answers catalog queries has the privileges of then. We refused `pg_stats` and `pg_authid` by their names
  in the query, and a domain whose check calls `table_to_xml` names neither.

**Options for what has been dropped.**

| | |
|---|---|
| The grants of then | The hole |
| The grants at the moment of the drop | Needs a history of catalogs, and nobody could revoke them any more |
| The grants of whatever has its name now | A name is anybody's to take |
| **Its owner then, and superusers** | An analyst cannot read a parent at a position where it had a partition that is gone |

**The choice.** One function follows a table to the present, and all checks go through it (`query/src/rights.rs`). It goes by
OID and by the transaction that made the table, since OIDs wrap around. That transaction is the `xmin` of the table's `cmax`
row in `pg_attribute`, which only a grant on that very column changes; the table then counts as dropped, which errs on the safe side.
Roles, schemas and views have no such row and go by OID alone. No test wraps OIDs around.

The catalog server now decides in the executor, whatever the role: it reads only catalogs that PUBLIC may read, and never
statistics, large objects or user mappings.

**The test** (`analytic/past_privileges.rs`) knows none of these rules. It gives every cell a value of its own, runs a random
history of grants and DDL, and asks PostgreSQL which values each role can read today by any query. An old position may show
those, and values that no longer exist to their owners. `TIDEMARK_SQL_SEEDS` runs more histories.
