# System catalogs from PostgreSQL itself

## The problem

Before an analyst's tool reads a table it reads the catalogs. psql's `\d+` sends about ten queries that use
`pg_get_expr`, `pg_get_constraintdef`, `regclass` casts and `int2vector`. JDBC's and SQLAlchemy's are larger,
and differ from one release to the next. The rule on this endpoint is PostgreSQL's answer or an error.

## Options

**Emulate the catalogs** from what the feed knows. It is fast, and such queries could join with tables. But
defaults, checks and index expressions are stored as node trees, which we would have to print exactly as
PostgreSQL does, and whatever is left out is not an error but a wrong answer: a table with no constraints.

**Pass the query to the primary.** Exact for now, but not for an old position or a transaction's, not
available when the primary is not, and it lets analysts load the primary.

**Start a PostgreSQL at the statement's position** (chosen). `rows-at` already boots one with no replay in
about 0.1 s, and it fetches only the pages that it reads. A query goes there if our own planner refuses it
and it names system catalogs and nothing else. The server listens only on a socket in its own directory,
and the node connects as the session's role, so PostgreSQL applies that role's privileges.

## Figures

On a busy machine, `\d booking` and `\dt+` together took 0.49 s, boot included. psql's descriptions,
`information_schema`, psycopg 3, SQLAlchemy's reflection and pandas give the same text on both endpoints
(`tests/analytic/tools.rs`). So did JDBC 42.5's `DatabaseMetaData` and node-postgres, tried by hand. JDBC
found one fault, and not in the catalogs: `current_schema()` named a schema that did not exist.

## What it costs

A server is shared only by statements at the very same position, so while the log moves, each pays for a
boot. The ledger's catalog version would let one last until the next schema change, but it follows
invalidation messages, and `COMMENT` should send none: a comment could then be stale. A query node needs
PostgreSQL's programs. The rest is in `docs/limits.md`.
