# Roles as they are now

**The problem.** A query node knows roles from the log, like everything else. A login waited 2 s for the
latest position and then went by the newest roles that the node had. So did a query at a named position, and a
block's later statements did not wait at all. With the pageservers paused, a withdrawn password still logged in
and a revoked table could still be read, for as long as the pause lasted.

**Options for a node that cannot confirm that it is current.**

| | |
|---|---|
| Go by what it has | The hole above |
| Refuse everybody | `available` exists for outages, and nobody could connect to use it |
| Refuse only if the safekeepers say that it is behind | A node that is cut off from them hears nothing, and is the dangerous one |
| **Refuse all but the cluster's own superuser** | Analysts cannot open a session in an outage |

**The choice.** Every login, and every statement that is not at `available`, first reaches the latest
position or fails with 57P03. That includes a named position and each statement of a block, at the price of one
round of the safekeepers, which queries share.

`available` promises not to wait, so it cannot promise the present. It is served while the node has been
current within `query.roles_age_max`, a minute unless the operator says otherwise, and then refused. Since
[S10](bugs/S10-revoked-grant.md) a withdrawal waits that time out.

The superuser that the cluster was created with is exempt, so that somebody can look at the data in any outage.
If it logs in on a node that is behind, the session remembers the verifier that let it in, and answers nothing
more once the node learns that this was no longer the password.

## The PostgreSQL that answers catalog queries

It runs at the statement's position (journal 23), so with that position's privileges, and on the query node's
machine. The node refused dangerous functions and relations by their names in the query. That was a wrong guess
about how many ways there are to call something: an operator made of `pg_read_file` or `ts_stat`, a domain's
check, a cast, an overload of `length`, and a SQL function that the planner inlines, name nothing forbidden.

Refusing every name that a user has overloaded would refuse psql's `\d` wherever `citext` is installed. So the
check moved to where names are resolved: the shim, in that server only, refuses to run any function that is a
user's or is volatile, but for a short list, and any plan that has a user's relation in it (`confinement.c`).
`analytic/tools.rs` tries each of those ways.
