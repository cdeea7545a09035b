# The row store answers what the engine refuses

## The problem

Independent testing tried to adopt Tidemark. One `hstore` column broke every Django query of its model, and 5 of 11 Django queries failed. PL/pgSQL, text search and
trigrams were refused too. No engine of ours will ever have all of PostgreSQL and its extensions.

## Options

| | For | Against |
|---|---|---|
| Implement each gap in the engine | Fast | Has no end, and each copy of an extension's logic can answer wrongly |
| Pass the query to the primary | Warm, and has today's rights | Not the statement's position, and analysts would load the primary |
| One standby on each query node that follows the log | Warm | It has one position, and statements have many. Not built |
| **The PostgreSQL that already answers catalog queries** (journal 23) | Exact at any position | A boot and a cold cache for each position; the rights of then |

## What it took

**Our own small client.** The driver gave values only as text, which we parsed and printed again, so a type that we do not know had no binary form. Now the backend's
bytes pass through. The formats are known only at the first `Execute` or `FETCH`, so the query starts then. That also lets a query fall back when a kernel refuses
in its first batch. Catalog queries take the same path, and lost their bound of 64 MB and one round trip.

**The client's own text**, and not the tree written back. That had needed a patch for `'t'::boolean`, and there could have been more such cases.

**Confinement moved wholly into the shim.** Lists of names in the query node could not see inside a function. The cases that were easy to miss:

- `EXCEPTION WHEN OTHERS` catches our refusals, and a failed page fetch, and the function goes on to another answer. No hook hears of a caught error, but an error context does.
- A function's `SET` clause could turn off `client_connection_check_interval`, and then nothing would stop it. That setting is pinned.
- `now()` must be the client's transaction's, and `current_setting('shared_buffers')` must not be this server's.
- The planner runs operators on statistics before any privilege is checked by the executor, so withdrawn tables are refused in the planner too.

**Today's rights at an old position.** Refusing whenever the catalog has changed would fail most `REPEATABLE READ` jobs beside a migration. Checking the query's text misses what functions
read. So the node sends the oids of what has changed, and the shim refuses those. A view or function whose body we cannot compare is compared by the `xmin` of its row.

**Tests' clusters turn it off**, and so does `verify`, which would otherwise compare the row store with itself.

## Figures

The development build, on a machine with a load of 115 on 32 cores. Single runs.

| | First, with the boot | Again at that position |
|---|--:|--:|
| One call of a PL/pgSQL function | 290 ms | 35 ms |
| The same for each of 2 million rows | 2.2 s | 0.70 s |
| The engine's `sum` of those rows, for scale | 93 ms | 58 ms |

Six Django queries on `hstore`, text search and trigrams, pandas, asyncpg, and `dbt test` and `show` then agreed with the transaction endpoint or passed. Superset was not run.

## Wrong guesses

Passing every setting in the startup packet looked safe. But `default_text_search_config` takes the right to use `pg_catalog`, and an existing test had a role without it.
And a made-up setting that has been reset is empty here, but an extension's has a default. Independent testing found that this failed all of a session's later queries.

## Next

- While the log moves, each statement boots a server and fetches its pages again. A cache of pages that outlives the server would give the second column above.
- Printing `hstore` and `vector` in the engine would keep `SELECT *` columnar. It needs their binary forms too, or drivers that use those would lose what they have now.
