#!/bin/bash
# Bug: B760
# State: open
# CI: no, since it measures, and needs four cores of its own
# Promised: pooled sessions "keep their settings and prepared statements as they move" (docs/limits.md), and the gateway "lets thousands of
# sessions share a hundred backends without noticing" and "neither stalls nor collapses" (gateway/README.md).
# What happens: 100 sessions each use 256 prepared statements, as many as JDBC's default cache holds. Once the application has over 2,048 different
# ones in all, every shared backend is replaced after about ten requests, and the rate falls to a fraction for as long as it runs.
# The controls: 2,000 different statements through the gateway, and 5,000 straight to the primary.
. "$(dirname "$0")/../lib.sh"
up; role
q "$OLTP" -c "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0); GRANT SELECT ON t TO u" || exit 2
DIRECT="postgresql://u:p@$(st "[x for x in n.values() if x['state'] == 'leading'][0]['address']")/postgres"
cat >"$DIR/load.py" <<'END'
import asyncio, multiprocessing, random, sys, asyncpg
url, distinct, PROCESSES, SECONDS = sys.argv[1], int(sys.argv[2]), 2, 10
warm = multiprocessing.Barrier(PROCESSES)

async def ask(session, number):
    assert await session.fetchval(f"SELECT v + {number} FROM t WHERE id = $1", 1) == number

async def load():
    sessions = [(await asyncpg.connect(url, ssl=False, statement_cache_size=256), random.sample(range(distinct), 256)) for _ in range(100 // PROCESSES)]
    async def prepare(session, own):
        for number in own: await ask(session, number)
    await asyncio.gather(*(prepare(*it) for it in sessions))
    warm.wait()
    count, clock = 0, asyncio.get_running_loop().time
    async def work(session, own, end=clock() + SECONDS):
        nonlocal count
        while clock() < end: await ask(session, random.choice(own)); count += 1
    await asyncio.gather(*(work(*it) for it in sessions))
    return count // SECONDS

def run(_): return asyncio.run(load())
print(sum(multiprocessing.get_context("fork").Pool(PROCESSES).map(run, range(PROCESSES), 1)))
END
backends() { sleep 2; q "$OLTP" -c "SELECT sum(sessions) FROM pg_stat_database"; }
measure() { local before; before=$(backends); RATE=$("$PY" "$DIR/load.py" "$2" "$3") || exit 2
    echo "$1, $3 statements: $RATE queries a second, and $(($(backends) - before)) backends were started"; }
measure "the gateway" "$U_OLTP" 2000; FEW=$RATE
measure "the primary" "$DIRECT" 5000; [ $((RATE * 2)) -gt "$FEW" ] || exit 2
measure "the gateway" "$U_OLTP" 5000
[ $((RATE * 2)) -gt "$FEW" ] || bad "the rate has fallen to $((100 * RATE / FEW))%"
exit $FAILED
