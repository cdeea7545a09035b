# S1: commands ran a tenant's function as the superuser

**How it showed.** `usage` called a tenant's `pg_relation_size(oid)`, and `checkpoint --compact` the owner's
`pg_current_xact_id()`. `verify` did the like: the planner calls an immutable function that an index names, whatever
the search path.

**Cause.** Each command connected in its own way, and PostgreSQL runs stored expressions as whoever runs the statement.

**Fix.** One login for commands (`tidemark/src/operator.rs`), which pins the search path, the role and the settings that change a
statement's meaning. In a superuser's session under the command's application name, the shim (`c/operator.c`) runs a user's
function as its owner, as a restricted operation that may run no DDL. `SET ROLE` was no option, since the function can undo it.
`up` keeps its own login: its statement names nothing.

**Test.** `operating/authority`: `no_command_runs_a_users_function_as_the_superuser`.

**Cost.** Two comparisons of strings for each utility statement and each lookup of a user's function; not measured. `usage` now
needs a pageserver, and a route to the primary.

**Checked independently.** Stored settings of 21 kinds, views named like catalogs and forced row security gave a tenant nothing from
`verify`, `usage`, `checkpoint`, `status` or `reset-password`. No password opened the gateway, the primary or the query node under the
command's application name. Two holes were mended:

- `bench` read a file for a tenant, by an overload of `floor` whose argument's default calls `pg_read_file`. The shim now refuses the
  superuser's volatile functions, but for four harmless ones, in its sessions: `bench_lends_the_superusers_functions_to_nobody`. It costs
  a lookup for each function of a statement there, and an event trigger that calls one stops `bench`.
- A stored `role` or `backslash_quote` made `verify` fail: `a_role_that_is_stored_for_a_database_does_not_stop_verify`.

**Checked independently, again.** Three more holes, all in `bench`, and all mended in the shim:

- A tenant's `security_invoker` view with the mark of L11 changed another's table. `bench` now uses no user's view.
- With `role` stored for the database, an argument's default called `set_config` to shed the guard and that role, and the tenant became a superuser
  (with `--oltp`; the analytic endpoint refuses such a role). The guard now holds under any role.
- A default read other sessions' statements by `pg_stat_get_backend_activity`, which is only stable.

The test is `bench_lends_its_privileges_by_no_view_statistic_or_stored_role`. A default can still read a setting that only superusers see; none of
a new cluster's holds a secret.
Tables, a column and a database with quotes, line breaks, HTML and connection options in their names did not disturb `verify`, `usage`, `checkpoint`,
`status` or the dashboard's state.

**Checked independently, a third time.** Three more holes in `bench`, all mended in the shim, and seen before that:

- A function with `SET application_name = 'x'` ran as the superuser, since that clause is in force before the shim is asked. The shim now also looks at the
  name that the session logged in with: `a_function_does_not_shed_the_guard_by_its_set_clause`. `verify` was not taken in by it.
- A rule on a tenant's table with the mark of L11 copied another's values out of `pg_stats`. `bench` now uses no user's relation that has rules:
  `bench_reads_no_statistics_for_a_users_rule`.
- A default drew a number from another's sequence. `nextval` is now refused there, except within a utility statement, where an event trigger may need it:
  `bench_lends_its_privileges_by_no_view_statistic_or_stored_role`.

Those three mends have had no independent check.

**One more, from that check's suspicion.** The planner's estimators call an operator's function on a table's statistics, and no hook sees it. A tenant's operator
over `pg_terminate_backend` so ended another's session from a session of `bench`, which now plans no statement with a user's operator. The test is
`bench_ends_no_session_by_the_estimate_for_a_users_operator`, which failed before.

**`bench` no longer works as the superuser.** Every attack had found a way past the rules above. Now the superuser's session only makes a role
for that database, by statements on the catalogs under a pinned path, and all else is done in that role's own logins (`kestrel/src/login.rs`). It
has no attributes and no memberships, which is checked at each run. A table is `bench`'s if it has the mark and that owner. This needs no shim, so it
holds for `--oltp` on any PostgreSQL. The shim's rules for `bench` (views, rules, operators, functions, stored roles) are gone.

The tests are `bench_logs_in_as_a_role_that_has_nothing_to_lend` and `bench_lends_the_superusers_functions_to_nobody`, which now also
tries the setting that only superusers see. Both failed before. The older tests named the shim's refusals. They now expect PostgreSQL's own, or
the refusal of a table that is another's, and get their code run by an operator, since `bench` pins its path.

**The other commands.**

- `usage`, `checkpoint` and `reset-password` name only the catalogs, under a pinned path. No user can add an index, rule, cast or operator that applies to those.
- `verify` plans one scan without a condition for each table, on a read-only copy that no user can reach. All that it evaluates is immutable functions of constants, a user's as its owner.
- `import` had the estimators' hole. PostgreSQL checks a new foreign key by a query, whose planner estimates a partial index's predicate, and called its
  operator's negator, `pg_terminate_backend`. The commands' sessions now plan with no partial index, so no stored expression is estimated:
  `no_command_ends_a_session_by_the_estimate_for_an_indexs_predicate`, which failed before. `import` must restore a schema as the superuser, so it still rests on the shim's rules.

**Cost.** `bench` leaves a role behind, and needs the schema `public`. Tables of 8ccbaf1 pass to the role at the first run.

**Checked independently, a fourth time.** `bench` gave nothing away, by reading, and ran on a stock PostgreSQL as a plain role and as its superuser. The four
`bench_*` tests that changed keep each trap and what must not happen. The other commands had five holes, each seen on a cluster and then mended:

- `verify` read a file for a tenant. The planner folds an index's `populate_record`, of hstore, which checks a domain, which may call anything.
- `import` ran a tenant's SQL as the superuser by a literal in a materialized view, whose domain is checked before any utility hook runs.
  For both, the shim now refuses the superuser's volatile functions while any statement is parsed or planned, and in `COPY TO`.
- `import` did the same by the default of a user's function that a superuser's table has in a check. The shim now looks at the defaults whenever the superuser calls such a function.
- `import` called `pg_terminate_backend` as the negator of an operator in a domain's check. It now refuses a user's negator with such a function.
- At the source, `import` ran a user's function as the superuser by a domain in an index. A user's type, other than an enum, now keeps a table from the planner too.

The tests are `verify_lends_the_superusers_functions_to_no_domain`, `no_literal_negator_or_default_borrows_the_superusers_functions` and
`an_import_runs_no_function_of_a_users_type_at_the_source`. All failed before. A generated column, a policy, a partition key, a statistics object and an event trigger
with a user's function gained nothing, and came in. `usage`, `checkpoint`, `status`, `handover` and `reset-password` did not meet the trap that took `verify`.
`down` and the monitor run no SQL.

They cost a comparison of strings for each function that a statement prepares to call. A tenant can make `verify` fail for its own table, as it could before.

**Checked independently, a fifth time.** Those mends refused only the superuser's volatile functions. Each of these was seen, and is mended by its kind:

| What a tenant read | How | Now |
|---|---|---|
| The superuser's and another role's tables, in `import` | A domain's check called their stable functions. Running each as its owner lent the other's rights | No domain has a check until the copy is whole (`import/src/precautions.rs`), and the refusal of domains is gone. A check that is added after the rows runs as the domain's owner |
| Another role's table, in `verify`, and in `import` by a foreign key's check | The planner folded the other's function for the tenant | A scan is planned as its table's owner, and a join of two owners' tables as a role that has nothing |
| The superuser's password verifier, in `import` | A generated column called a `SECURITY DEFINER` function whose `REVOKE` comes later in the dump | No such function runs for a definition, nor a volatile one in an untrusted language |
| Rows that row security hides, in `import` | An index is built after the grants and before the policies | Such a table has a policy that shows nothing until the copy is whole |

What the shim refuses in a definition or a default now includes users' functions, and stable ones that are not written in C.

The tests are `a_users_domain_reads_nothing_with_anothers_rights`, `the_check_of_a_foreign_key_is_planned_with_neither_owners_rights`,
`a_user_calls_no_function_before_its_grants_are_restored_or_by_a_default` and `a_users_function_reads_no_row_that_a_policy_hides`, which failed before (each at its first trap), and
`verify_lends_no_roles_rights_to_anothers_statistics`, which failed in an earlier form, with a domain. Four cases of older tests expected a domain to be refused. They keep their traps, which fail an import
that runs them with the superuser's rights, and now expect it to succeed. `verify_lends_the_superusers_functions_to_no_domain` now expects PostgreSQL's own refusal.

**Cost.** `import` does not test the rows against their domains again. It fails, and names the function, if a definition calls one of those kinds with constants. A function that reads
a table with row security while rows are loaded or indexed sees none, unless its role is exempt. A check that depends on its own domain needs its owner to see the domain's schema.

**Checked independently, a sixth time.** A function that was declared immutable, and was not, did lend its owner's rights. Each of these was seen in `import`:

| What a tenant got | How | Now |
|---|---|---|
| The superuser's password verifier, and a number from another's sequence | Its generated column was folded, and a default there called such a function | In a definition, such a function may read no table and call no volatile function in C |
| That verifier | The superuser's check called the tenant's function, whose default was folded before the shim heard of it | The superuser neither folds nor inlines a function that another's function with defaults names, also by an operator |
| Another's table | A foreign key between the superuser's tables was planned with the statistics of the tenant's partition | Partitions' owners count |
| A call as another role | A negator had that role's stable function | It is refused too |

The last mend had also broken everyday imports. A foreign key between two owners failed with "permission denied for schema" if either table had an index on a function that names a private schema,
such as the usual wrapper of `unaccent`. That check is now planned as a definition is, and not as a role that has nothing.

The tests are `a_function_that_claims_to_be_immutable_lends_no_rights` and `a_foreign_key_between_owners_comes_in_with_indexes_on_private_functions`. Their cases were seen to fail on a cluster
of the old code. A source with nested domains, forced row security, generated columns, expression indexes, materialized views, partitions, an event trigger and nine extensions gave the
same dump and the same answers as its copy. These mends have not been checked by another.

The five changed cases are as strict about what a tenant gains. The four imports keep their traps: three fail an import that runs them at all, and one an import that runs it as the superuser.
A refusal proved no more than that. `verify` must still refuse `pg_read_file`.

**Cost.** `import` fails, and names the function, if a definition calls with constants an immutable function that reads a table, even the same role's, or one in an untrusted language.

**Checked independently, a seventh time.** It did not hold. A partition that the superuser had made for a tenant's table has the tenant's checks, and `import` loaded it as the superuser:
a check read the password verifiers by `query_to_xml`. Such a partition or heir is now loaded as its parent's owner. Since it may have been detached, no check that runs as the superuser may itself call
a volatile function in C, or one that runs a query. The test is `a_users_check_gains_nothing_on_a_superusers_partition`. Reading found no hole in the sixth check's mends. Those at the source are under [S2](S2-import-makes-a-superuser.md).

**Cost.** Functions in the checks of a superuser's table are not inlined in an import; not measured. Such a partition with row security and checks fails it. A check on a detached partition could
still call the superuser's own SQL functions: nothing records who wrote it.

**Checked independently, an eighth time.** Guessing the author from the parents did not hold. Each of these was seen in `import`:

- The check of a superuser's heir of two roles' tables ran one role's function as the other.
- A generated column of a superuser's partition without checks read `pg_authid`, by a function that is declared immutable.
- A detached partition's check gave its author `CREATEDB`, by a function that only the superuser may call.

That guess is gone, for one rule. Whatever a superuser's table calls on its rows, as they are loaded or checked, is held to be immutable, whoever owns it and whatever it declares. A function that is
held may now also run no utility statement, and nothing in an untrusted language. The test is `a_check_that_a_detached_partition_has_kept_borrows_nobodys_function`, which failed before.
The tests that halt an import by a check that sleeps now give that table to an ordinary role.

Indexes are left as they were: a user's function runs as its owner, and the superuser's as the superuser. On a stock PostgreSQL 15, a parent's owner who made an index was seen to run its function as the
superuser who owned a partition. So such a role has those rights at the source already.

**Cost.** `import` fails, and names the function, if a superuser's table has a check or a generated column that reads a table or changes something. Not running checks was weighed: it leaves generated
columns, and checks that are added after the rows. A partition with row security and checks comes in again.

**Checked independently, a ninth time.** That rule held. A user's function in a check, a generated column, a partition key, an index, an exclusion constraint or a statistics object ran only as that user, also on a superuser's partition.
A superuser's checks that call `now()`, PL/pgSQL and extensions came in. One that looks a value up does not: [B54](B54-import-refuses-ordinary-sources.md).

The four older tests whose halting table passed to an ordinary role are as strict. With the new owner, those of L7, of the source's DDL and of a name that passes fail on a6a0212. That of the large view fails, with rows of both
editions, when views are read in pieces again.

**Checked independently, a tenth time.** It held. A function with `SET session_authorization` or `SET role`, in a check, a generated column or an index, failed the import and gained nothing. A range's difference function,
an aggregate's first state, a partition's bound and a generated range, each with a user's code behind it, ran nothing as the superuser in `import`, `usage`, `verify` or `checkpoint`.
A superuser's check that looks a value up comes in again: [B54](B54-import-refuses-ordinary-sources.md).
