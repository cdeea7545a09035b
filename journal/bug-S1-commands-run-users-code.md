# S1: commands ran a tenant's function as the superuser

**How it showed.** `usage` called a tenant's `pg_relation_size(oid)`, and `checkpoint --compact` the owner's
`pg_current_xact_id()`. `verify` did the like: the planner calls an immutable function that an index names, whatever
the search path.

**Cause.** Each command connected in its own way, and PostgreSQL runs stored expressions as whoever runs the statement.

**Fix.** One login for commands (`tidemark/src/operator.rs`), which pins the search path, the role and the settings that change a
statement's meaning. In a superuser's session under the command's application name, the shim (`c/operator.c`) runs a user's
function as its owner, as a restricted operation that may run no DDL. `SET ROLE` was no option, since the function can undo it.
`up` keeps its own login: its statement names nothing. `bench --oltp` on another PostgreSQL has no shim to guard it.

**Test.** `operating/authority`: `no_command_runs_a_users_function_as_the_superuser`.

**Cost.** Two comparisons of strings for each utility statement and each lookup of a user's function; not measured. `usage` now
needs a pageserver, and a route to the primary.
