#!/bin/bash
# Bug: B293
# State: open
# Promised: what ordinary drivers send works. But with 'now' in a query that they have prepared,
# asyncpg and psycopg fail in their first transaction after another table was analysed. The control is WHEN="now()".
. "$(dirname "$0")/../lib.sh"
WHEN=${WHEN:-"'now'"}
up; q "$OLTP" -c "CREATE TABLE t AS SELECT timestamptz '2020-01-01' AS at; CREATE TABLE other AS SELECT 1" || exit 2
"$PY" - "$OLTP" "$OLAP" "SELECT count(*) FROM t WHERE at < $WHEN" <<'PYTHON'
import asyncio, sys, asyncpg, psycopg
rows, url, sql = sys.argv[1:]
admin = psycopg.connect(rows, autocommit=True)
async def with_asyncpg() -> list[object]:
    client, answers = await asyncpg.connect(url), []
    for _ in range(8):
        admin.execute("ANALYZE other")
        try:
            async with client.transaction(): answers.append(await client.fetchval(sql))
        except asyncpg.PostgresError as error: answers.append(error.sqlstate)
    return answers
def with_psycopg(client: psycopg.Connection) -> object:
    admin.execute("ANALYZE other")
    try: count = client.execute(sql).fetchone()[0]; client.commit(); return count
    except psycopg.Error as error: client.rollback(); return error.sqlstate
client = psycopg.connect(url)
answers = {"asyncpg": asyncio.run(with_asyncpg()), "psycopg": [with_psycopg(client) for _ in range(8)]}
print(answers); sys.exit(0 if all(it == [1] * 8 for it in answers.values()) else 10)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
