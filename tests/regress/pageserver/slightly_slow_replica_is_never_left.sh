#!/bin/bash
# Bug: B161
# State: mended
# CI: no
# docs/runbook.md: "One slow safekeeper or one slow replica delays nobody." P88: page reads move within 1 s.
# A primary asks the replica that served its last page, and the other only after 100 ms. One that has come to take 40 ms for every page is never left, though the
# other is idle. Here each replica in turn is slow while a statement reads 200 pages that the primary lacks. The control makes them slower still: 300 ms.
# It changes the firewall, so it runs only in a network namespace of its own, as `run` gives it.
. "$(dirname "$0")/../lib.sh"
[ "$(ip -o link show up | wc -l)" = 1 ] || exit 2
cat >"$DIR/proxy.py" <<'PYTHON'
import asyncio, contextlib, os, sys
os.setgid(61000)
async def pump(reader, writer, is_slow):
    async def deliver(earlier, data):
        await asyncio.gather(earlier, asyncio.sleep(is_slow * int(open(sys.argv[3]).read() or 0) / 1000))
        writer.write(data) if data else writer.close()
    last = asyncio.sleep(0)
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 20): last = asyncio.create_task(deliver(last, data))
    await deliver(last, b"")
async def serve(reader, writer):
    try: theirs = await asyncio.open_connection("127.0.0.1", int(sys.argv[2]))
    except OSError: return writer.close()
    await asyncio.gather(pump(reader, theirs[1], False), pump(theirs[0], writer, True))
async def main(): await (await asyncio.start_server(serve, "127.0.0.1", int(sys.argv[1]))).serve_forever()
asyncio.run(main())
PYTHON
PROXIES=; also_stop() { kill $PROXIES; }
for i in 1 2; do
    port=$((${PORT:-7400} + 10 + 2 * i)); echo 0 >"$DIR/delay-$i"
    python3 "$DIR/proxy.py" 900$i $port "$DIR/delay-$i" & PROXIES+=" $!"
    nft "table ip slow$i { chain out { type nat hook output priority 0; meta skgid != 61000 tcp dport $port redirect to :900$i; }; }" || exit 2
done
up --query-nodes 0
[ "$(st "n['pageserver-2']['address']")" = 127.0.0.1:$port ] || exit 2
q "$OLTP" -c "CREATE TABLE t WITH (autovacuum_enabled = off) AS SELECT id, repeat('x', 500) AS pad FROM generate_series(1, 20000) id" -c "ALTER TABLE t ADD PRIMARY KEY (id)" -c "ANALYZE t" || exit 2
tm handover >/dev/null 2>&1 || exit 2 # So small a cache is not passed on.
FIRST=0
try() { # Sets WORST, in ms.
    WORST=0; local i began took
    for i in 1 2; do
        echo "$1" >"$DIR/delay-$i"; began=$(ms)
        [ "$(q "$OLTP" -c "SELECT sum((SELECT length(pad) FROM t WHERE id = $FIRST + 1 + i * 73 % 200 * 25)) FROM generate_series(1, 200) i")" = 100000 ] || exit 2
        took=$(($(ms) - began)); echo 0 >"$DIR/delay-$i"; FIRST=$((FIRST + 5000)); ((took < WORST)) || WORST=$took
        echo "pageserver-$i answers $1 ms late: 200 lookups take $took ms"; sleep 1
    done
}
try 300; ((WORST < 2000)) || exit 2
try 40; ((WORST < 4000)) || bad "the lookups took $WORST ms beside a replica that is well"
exit $FAILED
