# L11: `bench --reload` dropped the user's tables

**How it showed.** `bench` met a user's `customer`, advised `--reload`, and that dropped it. Without `--reload` it wrote to a
user's `booking`.

**Cause.** It knew its tables by their names alone.

**Fix.** Each table gets a comment in the transaction that creates it. If one of the five names is taken by a relation without it,
`bench` refuses before it writes anything. `--reload` looks again under the lock.

**Test.** `operating/authority`: `bench_leaves_a_users_tables_alone`.

**Cost.** Tables that an earlier version loaded, or `psql -f schema.sql`, are refused until they are dropped by hand.

**Checked independently.** `--reload` left alone a view, a sequence, a materialized view, a partitioned table and a type with one of the names, a
table in a schema that comes first in the path, a copy made with `LIKE ... INCLUDING ALL`, and a user's heir of `customer`. But the mark can be
forged: a tenant's `security_invoker` view with that comment made `bench` update a table that the tenant could not touch. That is mended under S1.

**Checked independently, again.** A tenant's table with the forged mark and a rule read `pg_stats` as the superuser. That too is mended under S1.

A forged mark no longer counts: the table must also belong to `bench`'s own role, which can drop no other (S1).

**Checked independently, a third time.** It held. `--reload` refused a user's `price`, and dropped nothing while a user's foreign key, view and materialized view depended on its own tables.

**Checked independently, a fourth time.** `--reload` dropped nothing while a user's column and function had its tables' types, nor once one of its tables had passed to a user.
