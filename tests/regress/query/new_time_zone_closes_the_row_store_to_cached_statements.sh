#!/bin/bash
# Bug: B179
# State: mended
# CI: no
# Promised: what the engine lacks, the row store answers. A prepared statement is refused only if one of its literals would now be read otherwise.
# After SET TIME ZONE, each statement that a driver has cached loses the row store, though it has no literal. The error blames the function.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2086
up ${UP:-}
q "$OLTP" <<'S' || exit 2
CREATE FUNCTION pl(x int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN x; END';
CREATE TABLE t AS SELECT 1 a;
S
OLTP=$OLTP OLAP=$OLAP BIN=$BIN C=$DIR/c timeout 150 "$PY" - <<'P'
import asyncio, asyncpg, os, sys
E = os.environ
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
async def again(at, setting):
    c = await asyncpg.connect(E[at])
    assert await c.fetchval("SELECT pl(a) FROM t") == 1
    await c.execute(f"SET {setting}")
    try: return await c.fetchval("SELECT pl(a) FROM t")
    except asyncpg.PostgresError as error: print(repr(error))
assert asyncio.run(again("OLTP", "TIME ZONE 'Asia/Tokyo'")) == asyncio.run(again("OLAP", "application_name = x")) == 1
sys.exit(0 if asyncio.run(again("OLAP", "TIME ZONE 'Asia/Tokyo'")) == 1 else 1)
P
case $? in 0) ;; 1) bad "the same query was refused in another time zone" ;; *) exit 2 ;; esac
exit $FAILED
