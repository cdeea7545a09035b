#!/bin/bash
# Bug: B6
# State: open
# Race: it shows on a busy machine.
. "$(dirname "$0")/../lib.sh"
# As crowd_delays_bystanders.sh, but the bystanders have the crowd's role, have just logged in as it has, and begin with
# the same BEGIN. Until the next statement has run they cannot be told from it, and waited for up to 5 s.
# The turns are fixed: with those of a large machine, the bystanders get by in time.
up --own-backends 0 --pool-size 8 --query-nodes 0; role
DIRECT=$(st "[x['url'] for x in n.values() if x['state']=='leading'][0]")
OLTP=$OLTP U_OLTP=$U_OLTP DIRECT=$DIRECT timeout 170 "$PY" - <<'PY'
import asyncio, os, resource, time, asyncpg
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
async def main():
    logins = asyncio.Semaphore(16)
    async def connect(url):
        async with logins: return await asyncpg.connect(os.environ[url], ssl=False)
    direct = await connect('DIRECT'); await direct.execute("CREATE TABLE hot AS SELECT 0 AS n")
    crowd, bystanders = [await asyncio.gather(*[connect(url) for _ in range(count)]) for url, count in (('OLTP', 1000), ('OLTP', 50))]
    end = time.time() + 12
    async def update(c):
        await asyncio.sleep(2)
        while time.time() < end: await c.execute("BEGIN"); await c.execute("UPDATE hot SET n = n + 1; SELECT pg_sleep(0.02); COMMIT")
    async def longest_select(c):
        longest = 0; await asyncio.sleep(2.5)
        while time.time() < end:
            began = time.time(); await c.execute("BEGIN"); await c.execute("SELECT 1; COMMIT"); longest = max(longest, time.time() - began); await asyncio.sleep(.05)
        return longest
    _, control, *waits = await asyncio.gather(asyncio.gather(*map(update, crowd)), longest_select(direct), *map(longest_select, bystanders))
    held = sum(wait > 3 + control for wait in waits)
    print(f"the longest SELECT 1: {control:.2f} s on a direct connection, {max(waits):.1f} s through the gateway; {held} of 50 bystanders waited over 3 s")
    return 3 if held else 0
os._exit(asyncio.run(main()))
PY
case $? in 0) ;; 3) bad "sessions that never wanted a lock queued behind the crowd";; *) exit 2;; esac
exit $FAILED
