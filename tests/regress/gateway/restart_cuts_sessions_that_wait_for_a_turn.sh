#!/bin/bash
# Bug: B158
# State: mended
# CI: no
# Promised: in a `restart`, transactions of up to 3 s see a pause and no error, and sessions that are between transactions are kept.
# The primary is busy, so requests queue in the gateway for some seconds. They have reached no backend, but are not given to the gateway's
# new process. After 3 s the old one closes their sockets without a word. The control has the same work from fewer sessions.
# The small pool stands for a small or a busy machine.
. "$(dirname "$0")/../lib.sh"
up --pool-size 1 ${UP:-}
OLTP=$OLTP BIN=$BIN C=$DIR/c timeout 150 "$PY" - <<'P'
import asyncio, asyncpg, collections, os, sys, time
E = os.environ
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
BUSY = "DO $$BEGIN WHILE clock_timestamp() < statement_timestamp() + interval '0.1 s' LOOP END LOOP; END$$"
async def attempt(count):
    cut, waits, ages = collections.Counter(), [], []
    async def work(c):
        while True:
            sent, began = time.time(), None
            try: await c.execute("BEGIN"); began = time.time(); await c.execute(BUSY); await c.execute("COMMIT")
            except Exception as error: cut["in a transaction" if began else "before BEGIN was answered", str(error)] += 1; return
            waits.append(began - sent); ages.append(time.time() - began)
    sessions = [await asyncpg.connect(E["OLTP"]) for _ in range(count)]
    tasks = [asyncio.create_task(work(it)) for it in sessions]
    await asyncio.sleep(float(E.get("WARM", 3))); assert not cut, cut
    process = await asyncio.create_subprocess_exec(E["BIN"], E.get("COMMAND", "restart"), "--dir", E["C"], stdout=-3, stderr=-3)
    assert await process.wait() == 0
    await asyncio.sleep(2)
    print(f"{count} sessions: the longest wait was {max(waits):.1f} s, the longest transaction {max(ages):.1f} s; cut: {dict(cut)}", flush=True)
    is_right = not cut
    for it in sessions: it.terminate()
    return is_right
os._exit(2 if not asyncio.run(attempt(10)) else 0 if asyncio.run(attempt(int(E.get("SESSIONS", 300)))) else 1)
P
case $? in 0) ;; 1) bad "sessions with short transactions were ended; expected none" ;; *) exit 2 ;; esac
exit $FAILED
