#!/bin/bash
# Bug: B183
# State: mended
# CI: no
# Promised: parameters work, ranges and addresses can be compared, and what the engine lacks, the row store answers.
# asyncpg sends every parameter in binary. The query node refuses those of ranges, inet, cidr and composites, and does not ask the row store.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2086
up ${UP:-}
q "$OLTP" <<'S' || exit 2
CREATE TYPE pair AS (a int, b int);
CREATE TABLE t AS SELECT 1 a, inet '10.0.0.1' ip, (1, 2)::pair p;
S
OLTP=$OLTP OLAP=$OLAP BIN=$BIN C=$DIR/c timeout 150 "$PY" - <<'P'
import asyncio, asyncpg, os, sys
E = os.environ
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
async def count(at, condition, value):
    c = await asyncpg.connect(E[at])
    try: return await c.fetchval(f"SELECT count(*) FROM t WHERE {condition}", value)
    except asyncpg.PostgresError as error: print(f"{condition}: {error!r}")
CASES = [("ip = $1", "10.0.0.1"), ("a <@ $1::int4range", asyncpg.Range(0, 5)), ("p = $1::pair", (1, 2))]
assert asyncio.run(count("OLAP", "a = $1", 1)) == 1
want, got = ([asyncio.run(count(at, *it)) for it in CASES] for at in ("OLTP", "OLAP"))
assert want == [1, 1, 1]
sys.exit(0 if got == want else 1)
P
case $? in 0) ;; 1) bad "a parameter was refused" ;; *) exit 2 ;; esac
exit $FAILED
