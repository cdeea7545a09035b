# S2: `import` made an ordinary role of the source a superuser

**How it showed.** A stored setting with a line break was run as SQL. A check, a domain or a generated column ran as the superuser
too, while the schema and rows were loaded.

**Cause.** pg_dumpall's script was filtered line by line; and all was restored by an unguarded superuser.

**Fix.** Roles, memberships and settings are made into whole statements from the catalogs, quoted by the server. The sessions are
guarded as in S1, and `COPY FROM` and `ADD CHECK` run as the table's owner. A domain that would call a volatile function of a
superuser's is refused. An ordinary role of the source gains nothing from an administrator of the cluster who has its name. At the
source, a table with a user's function in an index or a statistics object is read without the planner; one that is added during
the import is not seen.

**Test.** `operating/importing`: `no_role_of_the_source_gains_by_an_import`.

**Cost.** Such a table is copied in one piece, without a comparison of its generated columns, and such a materialized view is
refused. Security labels of roles and of the database are not copied. A membership between two roles that the cluster has already
is left as it is.

**Checked independently.** A domain whose check calls a user's function read a file as the superuser, by that function's default argument.
The shim now refuses the superuser's volatile functions while a schema is restored, and domains are looked at in the copy, through
defaults. Refusing its stable ones too was tried, and refused a wrapper of `unaccent`. By reading, an exclusion constraint's predicate
was planned at the source, and a member of a superuser was refused at a second import. The test of all is
`no_expression_of_a_users_borrows_the_superusers_functions`. A schema with 11 extensions, partitions, views, large objects and odd names
came in with an equal dump.

**Checked independently, again.** The draft's owner lifted its connection limit during the import, replaced a table by a view, and read a file
as the superuser when the rows were read back. Only a superuser may now alter a draft:
`the_owner_of_a_database_that_is_being_imported_cannot_open_it`.

**Checked independently, a third time.** It did not hold. Each of these was seen:

| What an ordinary role got | How | Now |
|---|---|---|
| `SUPERUSER`, at the source and so in the cluster | The list of tables made `pg_attribute`'s rows into JSON, which called its cast on a column's missing value | That column is not read |
| Its function run as the source's superuser | An index reached a domain's check by a column's type, or by a superuser's row type. Dependencies showed neither | All that the stored expressions name counts, and so does an operator's negator |
| Its `SECURITY DEFINER` function given to a role that runs programs | A namesake in the cluster was in `pg_execute_server_program` | Refused if the namesake has replication, or a role for the server's files or all data, and it has not |

The tests are `no_cast_or_columns_type_runs_a_users_function_at_the_source` and `a_users_function_does_not_pass_to_a_namesake_that_can_run_programs`. The negator is a precaution, and has no test: PostgreSQL 15.20 refused to let a user give one to a built-in operator.
An index that is made during the import is now listed as [S13](S13-an-index-made-during-an-import.md).

**Cost.** More tables are copied in one piece, and more materialized views refused: an ordinary role's whose index expressions name a composite or a range type, or cast to a domain, of anyone's making.

**Checked independently, a fourth time.** Reading found no hole in the namesakes' powers. `import` refused an application's materialized view whose index named a field of its own composite type.
Since [S13](S13-an-index-made-during-an-import.md) a query is planned as the owner, so only a third role's code keeps a relation from the planner. Any type but a base type or an enum counts as
naming every domain of the database, which now goes for a superuser's relations too.

**Checked independently, a fifth time.** A sequence and an extension's table ran a user's code at the source: [S15](S15-a-table-takes-a-sequences-name.md) and [S16](S16-a-table-takes-an-extensions-tables-name.md).
The copying of roles was only read.

**Whom it still trusts** is as in PostgreSQL. A copy that equals its source has the source's superusers, with their passwords and their `SECURITY DEFINER` functions, and before 16 `CREATEROLE` leads to the same.
What the URL's role owns goes to its namesake, which may be a superuser here. `tests/bugs/import/sources_superuser_is_trusted_as_by_stock.sh` shows that `pg_dumpall` and `psql` give each the same powers in a stock server.
