# Temporary tables, and keeping a result

## The problem

Pricing jobs load a list, build a few intermediate tables and join them to large ones. The analytic endpoint refused all of that with 25006.

## Options

| | Against |
|---|---|
| On the primary | Its temporary tables are not in the log, and analysts would load it |
| In the node's PostgreSQL | A standby cannot write, and it lasts for one position |
| Arrow that spills | A second kind of file to check and clean up. Not built |
| **Arrow in the session's memory** | Bounded by an eighth of the node's |

Chunks never change, so a transaction, a savepoint or a cursor keeps its version by holding a pointer. Every change is a query of the engine's: `UPDATE` and `DELETE` select row numbers,
`COPY` stages its rows and inserts from them, and a key is checked by `GROUP BY`. So casts, domains and collations have no second implementation.

On 2 million rows of five columns: `CREATE TEMP TABLE AS` 228 ms, a join back to the source 60 ms, and an update of one row in 500 139 ms (development build, load of 115 on 32 cores, single runs).

## What real clients found

- SQLAlchemy makes every integer key `SERIAL`, which was refused. Counters were added.
- A join of a temporary table with an `hstore` column needs both the engine and the row store. Such a query now takes its tables along as `WITH` queries, up to 8 MB each.
- pandas' `to_sql(if_exists='append')` asks the catalogs for the table, does not find it, and fails with 25006 when it tries to make one. `schema='pg_temp'` works. That is still open.

A temporary table that hides a lasting one would have been a wrong answer in the row store, also from inside a function. So lasting tables of such names are closed there.

## What independent testing found

Each came from taking a statement for the query that resembles it, and each is now right or refused.

- `VALUES` sent to the row store first made its rows agree on a type, which rounded 1234567.89 to a `real`. An `INSERT` converts each cell by itself.
- An `UPDATE`'s assignments took window functions, as a target list does. A `VALUES` with a subquery came in any order, which a `serial` shows.
- A domain's default was stored as null, and `RESTART IDENTITY` was ignored.
- A function that caught "no such table" answered as if there were none, and a hidden table's name still meant the lasting one as a type.

## Keeping a result

A query node that wrote to the primary would need its credentials and its transactions. `postgres_fdw` needs a foreign table for each query, and pushes down only some of it. `dblink` sends the whole
query as it is, so the manual shows that, and a test runs the manual's text. dbt still builds on the transaction endpoint, with such a `SELECT` as a model.

A second round of independent testing found that `WITH ... INSERT ... VALUES` of several rows rounded them to one type (W92). It is refused, and so is `tableoid` in the row store while a session has temporary tables.
