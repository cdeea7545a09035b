# A query node computes what the primary stores

**Problem.** The analytic endpoint cannot write, so a dbt model ran on the primary. A trial wrote a macro round the manual's `dblink` recipe. It was no faster (34 and 18 s, against 13 and 11),
stored a password, needed each column's type, and dropped the time zone unannounced: a day had 4,002 bookings for 3,997.

## Options

| Where the rows come in | Verdict |
|---|---|
| The gateway rewrites the statement as a `COPY` | It would have to parse SQL and imitate `INSERT`, and would miss functions and views' refreshes |
| A function or foreign table in the query's place | It needs objects in each database's catalogs |
| **A node above PostgreSQL's own plan** (`c/offload.c`) | Chosen. Locks, privileges, triggers, defaults and errors stay PostgreSQL's, and the plan is at hand if the node refuses |

| What is sent | Verdict |
|---|---|
| The statement's text | Cutting the `SELECT` out takes a parser, and names would be looked up a second time, on another path |
| The tree, with views by name | `now()` in a view would be the node's |
| **The rewritten tree, printed by PostgreSQL with every name in full** (`c/portable.c`) | Chosen. The clock and the parameters go in as constants. A view that lends its owner's rights is then refused by the node, and runs on the primary |

| At which position | Verdict |
|---|---|
| The statement's own snapshot | A snapshot is a set of transactions, and not always a position of the log |
| **`latest`, once a majority has all the log that the primary has** | Chosen. That is the statement begun a moment later, which `READ COMMITTED` allows. Without the wait, a transaction that had waited for another's lock could miss that one's rows |

All rows are gathered before the first is stored. That costs a copy, but the primary can then take over after any failure, and a user only ever sees PostgreSQL's own errors.

The rule for functions denies by default: PostgreSQL's immutable ones, and the stable ones that go only by the settings that are passed on. A cast of text to a date is out, since the text may be `'today'`.
Users' functions are out even if declared immutable, since one that reads a tenant's setting often is.

## What the printing got wrong

The guess was that PostgreSQL prints a tree so that it means the same, as `pg_dump` relies on. Checked independently, about 70 shapes under 8 sets of settings were equal, and three were not.

| | Stored | Cause, and rule |
|---|---|---|
| W401 | Other rows, on 15 | `ORDER BY t.at` is printed as `ORDER BY at`, which names a column of the result if there is one. Forcing the table's name would have left the merged columns of `USING`, which have none. So every result's columns get names that nothing else has |
| W402 | `public.t` for `t` | A `regclass` prints by the search path, inside `concat` or JSON too. A query with any such value stays on the primary |
| W403 | Other keys in JSON | A view's whole row has the view's names, and a subquery's has its alias's. Such a query stays on the primary |

`primary/offload_means_another_query` has all three.

## Measured

20 million of Kestrel's bookings, ten cores of a busy machine, a development build, in turn, with another filter in each run so that no totals are kept. Times are in ms, with psql's start.

| `CREATE TABLE AS` | On the primary | Offloaded | Times as fast |
|---|--:|--:|--:|
| Counts and sums by sailing | 3,733 · 4,498 · 5,636 | 2,018 · 627 · 726 | **1.8** · 7.2 · 7.8 |
| The same and a maximum, by customer | 11,371 · 7,828 · 7,901 | 1,078 · 823 · 777 | 10.5 · 9.5 · 10.2 |
| No more than two rows | 97 · 80 · 94 | 106 · 139 · 108 | 0.9 · 0.6 · 0.9 |

The goal was five. The one miss was the node's first query after the load. A small query pays 10 to 60 ms for the login, which is why the setting is off by default.

## Left

Own writes to *other* tables also keep a query on the primary. Locks would tell which tables were written, but not a renamed schema or a changed grant.
`text::date`, users' functions and extensions' types are common in dbt's staging models, and all stay on the primary.
