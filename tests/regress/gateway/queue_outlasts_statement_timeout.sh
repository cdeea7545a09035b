#!/bin/bash
# Bug: B7
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# One row is locked for a while, and 2,000 sessions with statement_timeout = 200ms want it between their other work. In PostgreSQL each
# gets its error in 200 ms. Here they all queue for the nine turns of crowds, where no timeout applies: the UPDATE takes tens of seconds to time out, and
# so does a SELECT 1, also of another role's session that once waited 100 ms for another row. "Those who wait for a lock ... keep [no] short statement out."
up --own-backends 0 --query-nodes 0; role
DIRECT=$(st "[x['url'] for x in n.values() if x['state']=='leading'][0]")
OLTP=$OLTP U_OLTP=$U_OLTP DIRECT=$DIRECT timeout 170 "$PY" - <<'PY'
import asyncio, collections, os, resource, sys, time, asyncpg
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
async def main():
    admin, logins = await asyncpg.connect(os.environ['DIRECT']), asyncio.Semaphore(16)
    await admin.execute("CREATE TABLE hot AS SELECT 0 AS n; CREATE TABLE cold AS TABLE hot; GRANT ALL ON cold TO u")
    async def connect(url):
        async with logins: return await asyncpg.connect(os.environ[url], ssl=False, server_settings={'statement_timeout': '200'})
    crowd = await asyncio.gather(*[connect('OLTP') for _ in range(2000)])
    passer, calm = await connect('U_OLTP'), await connect('U_OLTP')
    await admin.execute("BEGIN; UPDATE hot SET n = 1")
    longest, end = collections.defaultdict(float), time.time() + 45
    async def timed(what, c, sql):
        began = time.time()
        try: await c.execute(sql)
        except asyncpg.QueryCanceledError: pass
        longest[what] = max(longest[what], time.time() - began)
    async def work(c, delay):
        await asyncio.sleep(delay)
        while time.time() < end:
            await timed("the crowd's UPDATE", c, "UPDATE hot SET n = n + 1"); await timed("the crowd's SELECT 1", c, "SELECT 1")
    async def pass_by():
        await asyncio.sleep(10)
        holder = await asyncpg.connect(os.environ['DIRECT']); await holder.execute("BEGIN; UPDATE cold SET n = 1")
        waiting = asyncio.create_task(timed("(its one wait)", passer, "UPDATE cold SET n = 2"))
        await asyncio.sleep(.1); await holder.execute("COMMIT"); await waiting
        while time.time() < end: await timed("SELECT 1 of a session that once waited for another row", passer, "SELECT 1")
    async def control():
        await asyncio.sleep(10)
        while time.time() < end: await timed("control", calm, "SELECT 1"); await asyncio.sleep(.1)
    async def release(): await asyncio.sleep(end - time.time()); await admin.execute("COMMIT")
    await asyncio.gather(*(work(c, i / 400) for i, c in enumerate(crowd)), pass_by(), control(), release())
    for what, seconds in longest.items(): print(f"longest, with statement_timeout = 200ms: {seconds:5.1f} s  {what}")
    return 3 if max(longest.values()) > 10 + longest['control'] else 0
os._exit(asyncio.run(main()))
PY
case $? in 0) ;; 3) bad "statements took over 50 times their statement_timeout";; *) exit 2;; esac
exit $FAILED
