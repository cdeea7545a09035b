#!/bin/bash
# Bug: W139
# State: mended
# Promised: forward cursors work on the analytic endpoint.
# An Execute message says how many rows it wants, as for JDBC's setMaxRows or asyncpg's cursors. For a FETCH, the query node sends them all.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2086
up ${UP:-}
q "$OLTP" <<'S' || exit 2
CREATE TABLE t AS SELECT generate_series(1, 10) a;
S
OLTP=$OLTP OLAP=$OLAP BIN=$BIN C=$DIR/c timeout 150 "$PY" - <<'P'
import asyncio, asyncpg, os, sys
E = os.environ
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
async def pages(url):
    c, got = await asyncpg.connect(url), []
    async with c.transaction():
        await c.execute("DECLARE k CURSOR FOR SELECT a FROM t ORDER BY a")
        portal = await c.cursor("FETCH ALL FROM k")
        for _ in range(2): got.append([row[0] for row in await portal.fetch(2)])
    return got
want, got = (asyncio.run(pages(E[it])) for it in ("OLTP", "OLAP"))
assert want == [[1, 2], [3, 4]]
print(f"expected {want}, got {got}")
sys.exit(0 if got == want else 1)
P
case $? in 0) ;; 1) bad "more rows came than were asked for" ;; *) exit 2 ;; esac
exit $FAILED
