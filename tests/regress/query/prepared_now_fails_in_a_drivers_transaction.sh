#!/bin/bash
# Bug: B293
# State: open
# Promised: what ordinary drivers send works. But with 'now' in a query,
# asyncpg fails in every second transaction, and psycopg with its defaults at its seventh. e56d42f9 answers. The control is WHEN="now()".
. "$(dirname "$0")/../lib.sh"
WHEN=${WHEN:-"'now'"}
up; q "$OLTP" -c "CREATE TABLE t AS SELECT timestamptz '2020-01-01' AS at" || exit 2
"$PY" - "$OLAP" "SELECT count(*) FROM t WHERE at < $WHEN" <<'PYTHON'
import asyncio, sys, asyncpg, psycopg
url, sql = sys.argv[1:]
async def with_asyncpg() -> list[object]:
    client, answers = await asyncpg.connect(url), []
    for _ in range(8):
        try:
            async with client.transaction(): answers.append(await client.fetchval(sql))
        except asyncpg.PostgresError as error: answers.append(error.sqlstate)
    return answers
def with_psycopg(client: psycopg.Connection) -> object:
    try: count = client.execute(sql).fetchone()[0]; client.commit(); return count
    except psycopg.Error as error: client.rollback(); return error.sqlstate
client = psycopg.connect(url)
answers = {"asyncpg": asyncio.run(with_asyncpg()), "psycopg": [with_psycopg(client) for _ in range(8)]}
print(answers); sys.exit(0 if all(it == [1] * 8 for it in answers.values()) else 10)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
