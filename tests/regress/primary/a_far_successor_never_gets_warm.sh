#!/bin/bash
# State: mended
# Promised: a waiting primary holds the leader's hot pages. What happened: it kept two requests in flight, and rested half the time,
# so with distant pageservers a failover was a cold start. Here they are 20 ms away. At two pages a round trip, 90% of these 22,500
# cannot come in 200 s on any machine. With 64 they take about 16 s.
. "$(dirname "$0")/../lib.sh"
# far NAME MS: runs that primary by hand, with MS added to each round trip to the first pageserver.
far() {
    local port=$((${PORT:-7400} + 97)) real; real=$(st "n['pageserver-1']['address']")
    python3 - "$port" "${real##*:}" "$2" 2>/dev/null <<'P' & FAR="$!"
import asyncio, sys
port, real, delay = int(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3]) / 1000
async def copy(reader, writer, late):
    queue, clock = asyncio.Queue(), asyncio.get_running_loop().time
    async def send():
        while (item := await queue.get())[1]:
            await asyncio.sleep(item[0] - clock()); writer.write(item[1])
        writer.close()
    sender = asyncio.create_task(send())
    try:
        while data := await reader.read(1 << 18): queue.put_nowait((clock() + late, data))
    except OSError: pass
    queue.put_nowait((0, b"")); await sender
async def serve(reader, writer):
    theirs = await asyncio.open_connection("127.0.0.1", real)
    await asyncio.gather(copy(reader, theirs[1], delay), copy(theirs[0], writer, 0))
async def main(): await (await asyncio.start_server(serve, "127.0.0.1", port)).serve_forever()
asyncio.run(main())
P
    sed "s/\"$real\"/\"127.0.0.1:$port\"/" "$DIR/c/config/$1.toml" >"$DIR/far.toml"; chmod 600 "$DIR/far.toml"; sleep 0.5
    "$BIN" primary --config "$DIR/far.toml" >"$DIR/far.log" 2>&1 & FAR="$FAR $!"
}
also_stop() { kill -9 ${FAR:-}; sleep 1; }
up --safekeepers 1 --pageserver-memory 2GB --query-memory 1GB --primary-cache 1GB
WAITER=$(st "next(k for k, x in n.items() if x['state'] == 'waiting')"); ADDRESS=$(st "n['$WAITER']['address']")
{ tm node stop pageserver-2 && tm node stop "$WAITER"; } >/dev/null 2>&1 || exit 2
# One row on each of 45,000 pages.
q "$OLTP" -c "CREATE TABLE t WITH (fillfactor = 10, autovacuum_enabled = off) AS SELECT n, repeat('x', 600) FROM generate_series(1, 45000) n" || exit 2
q "$OLTP" -c "SELECT count(*) FROM t WHERE ctid = ANY (ARRAY(SELECT format('(%s,1)', b)::tid FROM generate_series(0, 44999, 2) b))" \
    -c "SET enable_seqscan = off" -c "SELECT count(*) FROM t WHERE ctid = ANY (ARRAY(SELECT format('(%s,1)', b)::tid FROM generate_series(0, 44999, 2) b))" >/dev/null || exit 2
pages() { python3 -c "
import urllib.request as u
m = dict(l.split()[:2] for l in u.urlopen('http://127.0.0.1:$((${ADDRESS##*:} + 1))/metrics').read().decode().splitlines() if l[0] != '#')
print(m['tidemark_primary_held_pages'], m['tidemark_primary_hot_pages'])" 2>/dev/null; }
is_warm() { read -r held hot < <(pages); [ "${hot:-0}" -gt 20000 ] && [ $((held * 10)) -ge $((hot * 9)) ]; }
far "$WAITER" 20; began=$SECONDS
until is_warm || [ $((SECONDS - began)) -ge 200 ]; do sleep 1; done
[ "${hot:-0}" -gt 20000 ] || exit 2
echo "after $((SECONDS - began)) s it holds $held of $hot pages"
is_warm || bad "it is not warm"
exit $FAILED
