#!/bin/bash
# Bug: B292
# State: mended
# Cases: VERSION=15, VERSION=18
# Promised: what ordinary drivers send works. asyncpg asks the catalogs for each array, enum or composite that it has not met. Once the session had
# a temporary table that query was refused, and with it `= ANY($1::int[])`. The control has no temporary table.
. "$(dirname "$0")/../lib.sh"
up --postgres "${VERSION:-15}"
q "$OLTP" -c "CREATE TYPE mood AS ENUM ('a'); CREATE DOMAIN code AS text; CREATE TYPE pair AS (m mood[], c code);
    CREATE TABLE t AS SELECT 1 AS id, 'a'::mood AS m, ('{a}', 'x')::pair AS p, int4range(1, 2) AS r" || exit 2
"$PY" - "$OLAP" <<'PYTHON'
import asyncio, sys, asyncpg
async def ask(first: str, sql: str, *values: object) -> object:
    client = await asyncpg.connect(sys.argv[1]); await client.execute(first)
    try: return await client.fetchval(sql, *values)
    except asyncpg.PostgresError as error: return error
    finally: await client.close()
wrong = 0
for query in [("SELECT id FROM t WHERE id = ANY($1::int[])", [1]), *((f"SELECT {it} FROM t",) for it in ["array_agg(id)", "m", "p", "r"])]:
    right, got = (asyncio.run(ask(first, *query)) for first in ["SELECT", "CREATE TEMP TABLE work (n serial PRIMARY KEY, m mood)"])
    if isinstance(right, Exception): print(query[0], right); sys.exit(2)
    if got != right: wrong += 1; print(f"BAD: {query[0]}: {got}, and not {right}")
sys.exit(10 if wrong else 0)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
