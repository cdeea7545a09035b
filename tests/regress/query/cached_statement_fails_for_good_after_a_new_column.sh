#!/bin/bash
# Bug: B178
# State: mended
# CI: no
# Promised: drivers and prepared statements work on the analytic endpoint.
# asyncpg and JDBC prepare a statement again when its result has changed. They know that error by its field "routine", which the query node leaves out.
# So after ADD COLUMN, each later run of SELECT * fails for as long as the connection lasts.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2086
up ${UP:-}
q "$OLTP" <<'S' || exit 2
CREATE TABLE t AS SELECT 1 a;
S
OLTP=$OLTP OLAP=$OLAP BIN=$BIN C=$DIR/c timeout 150 "$PY" - <<'P'
import asyncio, asyncpg, os, sys
E = os.environ
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
async def recovers(c, name):
    for _ in range(3):
        try: return list(await c.fetchrow("SELECT * FROM t")) == [1, 2]
        except asyncpg.PostgresError as error: print(name, repr(error))
async def main():
    primary, analyst, owner = [await asyncpg.connect(E[it]) for it in ("OLTP", "OLAP", "OLTP")]
    for c in primary, analyst: await c.fetchrow("SELECT * FROM t")
    await owner.execute("ALTER TABLE t ADD b int DEFAULT 2")
    assert await recovers(primary, "primary")
    return await recovers(analyst, "analyst")
sys.exit(0 if asyncio.run(main()) else 1)
P
case $? in 0) ;; 1) bad "the query failed three times of three; expected the driver to prepare it again" ;; *) exit 2 ;; esac
exit $FAILED
