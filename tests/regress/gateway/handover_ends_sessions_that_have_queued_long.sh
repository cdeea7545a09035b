#!/bin/bash
# Bug: B158
# State: mended
# CI: no
# Promised: in a `handover`, transactions of up to 3 s see a pause and no error. 57P03 comes after 8 s without a primary.
# The primary is busy, so requests queue in the gateway for over 8 s. That wait counts as one for a primary. So the fraction of a second
# between the two terms ends all those sessions with 57P03. The control has the same work from fewer sessions.
# The small pool stands for a small or a busy machine. Not every handover shows it, so there are up to six.
. "$(dirname "$0")/../lib.sh"
up --pool-size 1 ${UP:-}
OLTP=$OLTP BIN=$BIN C=$DIR/c timeout 200 "$PY" - <<'P'
import asyncio, asyncpg, collections, os, sys, time
E = os.environ
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
BUSY = "DO $$BEGIN WHILE clock_timestamp() < statement_timestamp() + interval '0.1 s' LOOP END LOOP; END$$"
async def attempt(count, warming, handovers):
    cut = collections.Counter()
    async def work(c):
        try:
            while True: await c.execute(BUSY)
        except Exception as error: cut[str(error)] += 1
    sessions = [await asyncpg.connect(E["OLTP"]) for _ in range(count)]
    tasks = [asyncio.create_task(work(it)) for it in sessions]
    await asyncio.sleep(warming); assert not cut, cut
    for number in range(handovers):
        began = time.time()
        process = await asyncio.create_subprocess_exec(E["BIN"], "handover", "--dir", E["C"], stdout=-3, stderr=-3)
        assert await process.wait() == 0
        took = time.time() - began; await asyncio.sleep(2)
        print(f"{count} sessions, a handover of {took:.1f} s; ended: {dict(cut)}", flush=True)
        if cut: return False
    for it in sessions: it.terminate()
    return True
os._exit(2 if not asyncio.run(attempt(10, 1, 3)) else 0 if asyncio.run(attempt(600, 12, 6)) else 1)
P
case $? in 0) ;; 1) bad "a handover ended sessions that were between transactions; expected none" ;; *) exit 2 ;; esac
exit $FAILED
