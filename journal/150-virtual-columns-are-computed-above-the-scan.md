# Virtual columns are computed above the scan

**The problem.** On 18 a generated column is virtual unless it says `STORED`. Tuples hold a null in its place. [108](108-answers-that-changed-in-18.md) refused the whole table,
so one ordinary line of DDL took a table out of the analytic endpoint and out of Iceberg.

| Option | For | Against |
|---|---|---|
| Compute it when rows become columns | Other engines see it | Pageservers would need the SQL engine. A row on which the expression fails is legal. `SET EXPRESSION` rewrites nothing, and would outdate every file |
| Keep it as a column of nulls, with a mark | Little changes | Every reader that forgets the mark answers NULL, and other engines know no mark |
| **Keep it apart from the table's columns** | Nothing that stores rows can see it. To them it is a dropped column | Iceberg lacks it |

Only the last was built. `Table::virtual_columns` has each one's expression as SQL, written by the code that writes views, from `pg_attrdef`.
The binder puts a projection above the scan, so `*`, whole rows and outer joins need nothing of their own. An expression that we lack refuses only a query that names its column.
The lake's format became 8 for the new field.

**Cost.** The scan checks privileges on what it reads, so a role needs them on the stored columns too. PostgreSQL does not ask for that.
Cuts that the unreleased preview made of such a table, or of an array of intervals, are not migrated.

Of the 70 queries of PostgreSQL's `generated_virtual` test, 68 are answered alike and two refused.
