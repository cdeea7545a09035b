# A literal that PostgreSQL keeps is proven the same, or refused

**The clock and extensions' types have since been mended: [journal 430](430-a-prepared-clock-stands-while-the-catalogs-do.md).**

## The problem

PostgreSQL reads `'2024-01-01'` or `'now'` once, and keeps the value with a prepared statement, with its plan, or with a function. It reads it anew after an invalidation.
The analytic endpoint binds each run anew, and tried to follow those invalidations. Each fix left another case (W59, W156, W178, W182, W185), and these were still wrong:

| | PostgreSQL | Analysts |
|---|---|---|
| W201 | Reads anew after any `CREATE SCHEMA` | Kept the old zone |
| W203 | Keeps an inlined function's literal in the plan | Read it anew |
| W267 | Keeps a PL/pgSQL function's for the session, with no `PREPARE`. On 18 an SQL function's too | Read it anew: 30 rows for 21 |
| W268 | Keeps `'now'`, and `money` under an earlier `lc_monetary` | Read them anew |

Random sessions of settings, DDL and runs gave a wrong answer in 17 of 135.

## The rule

Stop guessing when PostgreSQL *might* read anew: it might at any run. Answer only if all the readings that it could have kept give one value. Only a change that *surely* has it read anew starts the count again.
A prototype of that had 0 wrong in the same 135 sessions, and 199 refusals for 107. A literal with an offset is never refused. `Revision::possible` and all that fed it are gone.

- **The statement's own text.** It keeps each *occasion*: the settings and the clock. Of those with the same settings it keeps the first and the last, so the list does not grow with its runs.
  The engine reads each literal on each occasion, in one binding. The row store compares whole analysed queries, as before.
- **Functions.** The row store tells the node of each date, time, interval or amount that it reads in a function's text, and the engine does the same for those that it inlines.
  The node keeps the values with the statement if PostgreSQL inlined the function, and otherwise with the session.

## Options

| Option | Why not |
|---|---|
| Watch schemas and functions too | A schema that is made and dropped, or an `ANALYZE`, leaves the definitions as they were |
| For functions, refuse any literal that *looks* as if it went by a setting, once the session has had two zones. The prototype did, with the detector of pooling | It refuses `'Feb 1 2024'::date`, and cannot tell `'today'` from tomorrow's. Comparing values refuses only what has changed |
| Raise that error in the row store | A handler could catch it. A notice cannot be caught |
| Keep `'now'` for good | That is PostgreSQL's answer only until the table's next `ANALYZE`, which autovacuum does unseen. From then on it is wrong, and ever staler |
| Keep `'now'` until the catalogs change, and refuse only then | Not built. A query node is sent the definitions, and neither the catalogs' version nor a table's statistics. An `ANALYZE` leaves those as they were, so this would be the row above |
| Refuse `'now'` whenever the clock has moved since the statement was prepared | tokio-postgres, pgx and lib/pq prepare in one transaction and run in the next, so none of their queries with `'now'` would be answered |
| A real PostgreSQL for each analyst | The row store lasts for one position |

So the first run keeps the clock of its `Parse`, and later runs must agree with it. That is the one guess left: after an `ANALYZE` between the two, PostgreSQL's `'now'` is the later one.

## What it costs

A statement with no table is now refused after a change of zone too. The error names `RevalidateCachedQuery` as its routine, by which asyncpg and JDBC prepare again, but only outside a transaction.
That was first overlooked (B293). A query with `'now'` fails in every second transaction of asyncpg, in JDBC without autocommit once it is prepared, and at psycopg's seventh run, where PostgreSQL gives the sixth run's time.
To mend it, the feed must carry the database's `CatalogVersion`, which moves with each commit that invalidates. `VACUUM` invalidates with no commit, and would have to move it too.
The clock could then be kept while that stands still, and only a run after it has moved be refused. Values are known by their text and not by their function, so two functions with one literal are refused together.

A kept plan also keeps what it has *printed* by `extra_float_digits` or `bytea_output`. Constants pass through subqueries and views, so "has no column" would not tell which expressions those are.
A statement that has run under two such styles is therefore refused if it makes any text of a float or a `bytea`. One that only returns them is answered.

Not covered: a literal in a function whose type is an extension's and reads dates by itself.

**Tests.** `query/kept_literal_is_read_anew`, on 15 and 18, and the scripts of W201, W203 and W267. All fail at e56d42f9.
