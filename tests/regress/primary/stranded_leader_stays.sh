#!/bin/bash
# Bug: C8
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# Cases: CASE=replica, CASE=port, CASE=shutdown
# "A leader that is cut off from a shard or the gateways gives way to one that is not." It judges by who answers, not by whether
# it can work. CASE=replica: it reaches only a pageserver that is cut off from the log. CASE=port: the gateway reaches its status
# port but not PostgreSQL's. A waiting primary that reaches everything stands by, and nothing is served until the fault is healed.
# CASE=shutdown: its postmaster got SIGTERM, so it takes no logins and waits for an idle session to leave.
# CASE=control cuts it off from both pageservers, which does make it give way. Links are cut in a proxy on BASE+50 and up.
up --primary-cache 16MB
q "$OLTP" -c "CREATE TABLE t (id int PRIMARY KEY, pad text)" || exit 2
BASE=${PORT:-7400}
python3 - "$BASE" "$DIR" <<'PY' &
import asyncio, os, sys
base, where = int(sys.argv[1]), sys.argv[2]
async def link(port, reader, writer):
    is_cut = lambda: os.path.exists(f"{where}/cut-{port}")
    async def carry(source, sink):
        while not is_cut():
            try: data = await asyncio.wait_for(source.read(1 << 16), 0.1)
            except asyncio.TimeoutError: continue
            if not data or is_cut(): break
            sink.write(data); await sink.drain()
        sink.close()
    try:
        far = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(carry(reader, far[1]), carry(far[0], writer))
    except OSError: pass
    writer.close()
async def main():
    for port in range(base, base + 20): await asyncio.start_server(lambda r, w, port=port: link(port, r, w), "127.0.0.1", port + 50)
    while os.path.exists(where + "/c") and not os.path.exists(where + "/over"): await asyncio.sleep(0.2)
    os._exit(0)
asyncio.run(main())
PY
port() { st "n['$1']['address'].split(':')[1]"; }
leader() { st "''.join(k for k, x in n.items() if x['state'] == 'leading')"; }
# reroute NODE PEER...: restarts NODE so that it reaches the peers' addresses through the proxy.
reroute() { local config="$DIR/c/config/$1.toml" peer p; tm node stop "$1" >/dev/null 2>&1
    for peer in "${@:2}"; do p=$(port "$peer"); sed -i "s/^address = \"127.0.0.1:$p\"/address = \"127.0.0.1:$((p + 50))\"/" "$config"; done
    ( "$BIN" "${1%-*}" --config "$config" >>"$DIR/c/logs/$1.log" 2>&1 & ); sleep 2; }
cut() { for peer; do touch "$DIR/cut-$(port "$peer")"; done; }
case ${CASE:=replica} in
    port) reroute gateway-1 primary-1 ;;
    shutdown) ;;
    *) reroute primary-1 pageserver-1 pageserver-2; reroute pageserver-1 safekeeper-1 safekeeper-2 safekeeper-3 ;;
esac
for try in $(seq 20); do [ "$(leader)" = primary-1 ] && break; timeout 20 "$BIN" handover --dir "$DIR/c" >/dev/null 2>&1; sleep 1; done
sleep 4; [ "$(leader)" = primary-1 ] && q "$OLTP" -c "SELECT" >/dev/null || exit 2
case $CASE in
    port) cut primary-1 ;;
    shutdown) until [ -e "$DIR/over" ] || [ ! -d "$DIR" ]; do sleep 0.2; done | psql -Xq "$OLTP" >/dev/null 2>&1 &
              sleep 2; kill -TERM "$(st "n['primary-1']['pids'][1]")" ;;
    replica) cut pageserver-2 safekeeper-1 safekeeper-2 safekeeper-3 ;;
    control) cut pageserver-1 pageserver-2 ;;
esac
# More than the cache holds, so that pages are evicted and must be read again.
PGCONNECT_TIMEOUT=5 timeout 10 psql -Xq "$OLTP" -c "INSERT INTO t SELECT g, repeat('x', 1000) FROM generate_series(1, 50000) g" 2>/dev/null
began=$SECONDS; served=
while [ -z "$served" ] && [ $((SECONDS - began)) -lt 70 ]; do
    PGCONNECT_TIMEOUT=10 timeout 10 psql -XqAt "$OLTP" -c "UPDATE t SET pad = 'y' WHERE id % 1000 = 1" >/dev/null 2>&1 && served=1 || sleep 1
done
if [ -n "$served" ]; then echo "$CASE: $(leader) commits, $((SECONDS - began)) s after the cut"
else bad "$CASE: no UPDATE has committed for $((SECONDS - began)) s, and $(leader) still leads"; tm status | sed -n '/^query-1/,$p' | tail -n +3; fi
touch "$DIR/over"
exit $FAILED
