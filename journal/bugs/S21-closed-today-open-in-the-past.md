# S21: in the past, a role read what is closed today

Found by independent testing of the guards and of the admitted wrong answers.

| How it showed | Cause | Fix |
|---|---|---|
| A role that was deleted from a table of members read on through a view | The view consulted the table's old rows | At a named position a view lends its owner's privileges only if it reads one table, once (`tables/loans.rs`, `loans.c`) |
| A virtual column's old expression unmasked a number | A column was followed by its number alone | A table has kept its names only if its virtual columns have kept their expressions |
| The row store read a table in a closed schema that had taken the old one's name | A table knows its schema by name, and looked unchanged | Once any schema has changed, each table's is compared by oid |

**The same mistakes elsewhere**, each shown by the new tests at 2422e60:

- The row store took a view for unchanged if its SQL was, though its table's or column's name had passed to another. It now uses the engine's rule.
- The engine ran a function whose schema had been replaced.
- Two expressions that cannot be written as SQL looked the same. The reason that is stored for a policy or a virtual column now has its tree's checksum.

**Which views decide access** cannot be told: a plain join to a table of open accounts does so, with no barrier and no `current_user`. So all are taken to, unless they read one table.
The engine's test is rough, and leaves the doubtful to the row store, which walks the view's tree.

**Cost.** A role with a grant on a view of a join, and none on its tables, can no longer read it at a named position.

**What is left.** A view or policy of one table goes by the row as it was, as in `owner = current_user`.

**Tests.** `analytic past_routes::a_view_or_a_schema_is_closed_in_the_past_too` and `postgres_18 a_virtual_column_is_neither_cut_short_nor_unmasked`. Both fail at 2422e60.
