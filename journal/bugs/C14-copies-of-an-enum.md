# C14: one role's enum took every node past its memory

**How it showed.** An enum of 2,900 labels and 5,000 functions that take it made a pageserver hold 3.7 GB of its 2, and stopped another role's table.

**Cause.** Each column and parameter had its own copy of the labels, in each catalog that is kept, in each message and in each cut.

**Fix.** Equal enums and composite types are one `Arc` in a process, however they got there. A collection of objects that is written out has each such type once, and then a stub.
Counting small objects towards their owner's limit was considered and not done: it would refuse the views of a schema for each tenant.

How a composite's fields are stored is shared in memory, but is written out for each column that has it.

**Test.** `exactness/catalogs`: `a_type_is_kept_and_sent_once_however_many_objects_have_it`. The script's nodes hold 70 to 146 MB, and 87 to 213 MB with 35,000 functions.

**Cost.** The feed's protocol has version 4, and the lake's records format 3; format 2 is still read. Each use of such a type is hashed once. Unmeasured.

**Checked independently.** Two enums with the same labels in other orders, in columns, a domain, arrays, a composite, a range and a view, were made by
a6a0212 and taken to this version. Labels were added and renamed, one change was rolled back, the types swapped names, the composite was altered, and a
copy of the database changed its own type. At each of seven positions, labels and order were the primary's: at once, after a restart of the query node, and
with it and the pageservers emptied. `scripts/try-upgrade` passes from a6a0212 in all six ways.

## Many small objects

**How it showed.** One role's 80,000 functions of 100 parameters took a query node past its 200 MB, and others' queries failed.

**Fix.** The primary refuses, with 53400, a definition that takes a role past its share in that database: an eighth of the nodes' memory, 2 GB by default
(`tidemark.definitions_limit`, `shim/c/definitions.c`). All kinds that a node keeps are weighed: relations and their columns, defaults and grants, views with their
constants as they print, types, labels, domains' checks, routines, casts, collations and schemas. Superusers and temporary objects are not limited.

**Not chosen.** Leaving a role's further objects out of the nodes' catalog. A function or a view that is left out can hide another of its name, so every query
with that schema in its path would have to be refused, and the pageservers would hold the rows all the same.

**Test.** `analytic/hostile`: `a_role_that_defines_too_much_of_any_kind_is_refused_and_no_other`, which fails at 8ccbaf1. On a node of 200 MB, whose limit is 11 MB,
eleven shapes of object were each made until they were refused. The node's peak rose from 59 MB to 90 at most.

**Cost.** By default a role can have about 100,000 tables of 20 columns in a database, and on the smallest node 600. A superuser can raise that, also for one role.
The primary reads a database's catalogs whenever a role may have used up its room: by default first after 64 views or some thousand tables, and then
less often, until the role is near its limit. On the smallest node that is every few views: 6,400 of them took 31 s.

What a role had before is kept.

**The share, checked independently.** While one transaction had made a type and a view with a constant of it, the role's other definitions failed with "cache lookup failed for type".
Such constants are now printed only once they are committed: `definitions_are_counted_beside_a_transaction_that_makes_a_type`. Another's check of that found [C33](C33-definitions-fail-beside-a-dropped-type.md).
600 tables, views and added columns took about as long as a superuser's. A role that is over its share can still truncate, rewrite, retype and drop, but not replace a view, make an index or `REINDEX CONCURRENTLY`.

## Many roles or databases

**How it showed.** In `columnar/many_roles_exhaust_a_node` one role makes 120, with 600 functions each. At b7f1eee a query node of 200 MB had 483, and another role's query failed. With one role it had 78.

**Fix.** All databases together have a limit of two shares, `tidemark.all_definitions_limit`. From one and a half on, the primary refuses a role's definitions with 53400, unless it has under a 64th of a share
in its database. So whoever fills the room is stopped, and one who makes a few tables is not. `CREATE DATABASE` counts as its template and 1 MB. A backend can read only its own database's catalogs,
so a background worker counts each other one that has grown, or that this primary has not seen. Before a refusal all are counted afresh.

**Test.** `analytic/hostile`: `all_roles_and_databases_together_can_define_only_so_much`, and that script.

**Cost.** Once the room from the last count may be used up, a definition waits for a count: by default first after 128 views, and in the last half share at each one. An ordinary role's `CREATE DATABASE` always does.
That starts a worker for each database to be counted. Unmeasured. The smallest node has room for 16 empty databases, before only small roles can define more.

**An attempt that fell short.** With four shares, 100 roles' views of long constants still took a node of 200 MB to 189, and a query failed.

**Checked independently.** Three sessions of an ordinary role made, filled, renamed, copied and dropped 24 databases side by side, and two more went on through a handover. None failed or took 5 s,
and the cluster stopped in 1.3 s beside a third round. The default limit is 4,071 MB. A new primary of a cluster that is over its limit refused a table and a view; writes, temporary tables, `TRUNCATE` and `DROP` went on,
and a raised limit took effect on a reload. No failover by a kill and no real upgrade was run. The check found [C38](C38-a-count-waits-for-its-worker.md).
Read only: a count now prints other roles' constants of built-in types, so very long ones slow everybody's.

## A database that cannot be counted

**How it showed.** A database that is locked, or for which no worker is free, counted as what it last had, and on a new primary as empty. In `columnar/locked_database_counts_as_empty`
a role so got 22 MB where 19.5 are allowed. With no new primary, what it had defined since the last count was hidden in the same way.

**Fix.** Such a database counts as what it last had, and all the room that it has taken since. One that this primary has never counted may have all the common room.
So until it is counted, only roles that have little can define more, and no ordinary role can make a database. That gives its owner nothing new, who could as well fill that room.

**Not chosen.** Counting before `RENAME` would close only that way, since an owner can also end the worker. The sizes of the catalogs' files bound nothing usefully: a constant may print 32 times longer than it is stored,
and dead rows would let an owner stop everyone. `pg_shdepend` can be read from outside, but has no sizes, and nothing of what `pg_database_owner` owns.

**Test.** `analytic/hostile`: `a_database_that_cannot_be_counted_leaves_no_room_that_it_may_have_taken`, and that script. Both fail on 25df760.

**Cost.** On a new primary, an ordinary role's `CREATE DATABASE`, and the definitions of one that has over 32 MB by default, get 53400 with "Try again later" while some database is locked and has never been counted.

**Checked independently**, by running. That fix refused an ordinary role's `CREATE DATABASE` with 53400 in three everyday cases, which all worked on 25df760:
- beside a superuser's, which locks `template1`, when that had never been counted;
- 5 of 20 at once after a handover;
- five copies of a template beside a superuser's, after 250 `ADD COLUMN` in it. Each may take 4 MB of room, so every copy counted for 1 GB.

So an ordinary role's `CREATE DATABASE` now waits up to 30 s, before it locks anything, until every database has a count and its template's is fresh. Then all those worked.
So did a `DROP DATABASE` beside it, `template0`, databases that allow no connection, and 24 copies at once. The test is `a_new_database_waits_for_one_that_cannot_be_counted_just_now`, and each half failed without its part.
Read only: a role with over 32 MB does not wait, and where no worker is ever free, no ordinary role can make a database.

**The wait was checked independently**, beside a locked database that had never been counted. A cancel, `statement_timeout` and `pg_terminate_backend` each ended it at once. It gave 53400's error after 30 s, or went on when the lock ended.
A superuser made and dropped a database meanwhile. Copies of the session's own database, and three loops of copying and dropping, took under a second each, with no deadlock. In a transaction block, where the statement can only fail, it waits first.

## Small roles beside such a database

**How it showed.** For roles that have little, it was still empty. One who may create roles and databases so got 27.5 MB where 26 are allowed, and could have got twice the limit.

**Fix.** Refusing them too would let any owner of a database stop everyone's definitions after a failover. So the primary notes what the other databases have when it first cannot count one, and lets them grow from there by the reserve alone.

**Test.** `columnar/small_roles_define_beside_a_locked_database`, which fails at 1669b5b.

**Open.** If the reserve was in use before the failover, the whole can pass the limit by as much, up to a quarter for each failover at which a database stays locked.
`tests/bugs/columnar/full_reserve_is_given_again_after_a_failover.sh` is expected to fail: 60 functions that were refused at a limit of 8 MB are taken after a handover.
Many roles can also use up the last half share: [B47](B47-many-roles-use-up-the-reserve.md).
