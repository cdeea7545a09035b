#!/bin/bash
# Bug: C26
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# Cases: CASE=log, CASE=dead
# runbook.md: with no pageserver "commits go on as long as the primary has the pages"; a leader gives way "once another primary is ready".
# `handover` ends a leader that commits, though nobody can boot, and all stops until the pageservers are mended. CASE=log: they answer, but have
# long been cut off from the log. CASE=dead: they died just now. CASE=control: they died 6 s ago. Right: commits go on, whatever `handover` says.
up
q "$OLTP" -c "CREATE TABLE t (id int)" -c "INSERT INTO t VALUES (1)" || exit 2
# Links are cut in a proxy on BASE+50 and up.
python3 - "${PORT:-7400}" "$DIR" <<'PY' >/dev/null 2>&1 &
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
# reroute NODE PEER...: restarts NODE so that it reaches the peers through the proxy.
reroute() { local config="$DIR/c/config/$1.toml" peer p; tm node stop "$1" >/dev/null 2>&1
    for peer in "${@:2}"; do p=$(port "$peer"); sed -i "s/127.0.0.1:$p\"/127.0.0.1:$((p + 50))\"/" "$config"; done
    ( "$BIN" "${1%-*}" --config "$config" >>"$DIR/c/logs/$1.log" 2>&1 & ); sleep 2; }
sever() { local ports; ports=$(for peer; do port "$peer"; done); for p in $ports; do touch "$DIR/cut-$p"; done; }
commit() { PGCONNECT_TIMEOUT=5 timeout 6 psql -XqAt "$OLTP" -c "INSERT INTO t VALUES (2)" >/dev/null 2>&1; }
KEEPERS="safekeeper-1 safekeeper-2 safekeeper-3"
if [ "${CASE:=log}" = log ]; then reroute pageserver-1 $KEEPERS; reroute pageserver-2 $KEEPERS; fi
sleep 3; commit || exit 2
case $CASE in
    log) sever $KEEPERS; sleep 1; commit; sleep 10 ;;
    dead) kill -9 $(st "n['pageserver-1']['pids'][0], n['pageserver-2']['pids'][0]") ;;
    control) kill -9 $(st "n['pageserver-1']['pids'][0], n['pageserver-2']['pids'][0]"); sleep 6 ;;
esac
commit || exit 2
timeout 75 "$BIN" handover --dir "$DIR/c" >"$DIR/out" 2>&1; echo "handover: status $?, $(cat "$DIR/out")"
if commit || commit; then echo "$CASE: commits go on"
else bad "$CASE: the leader committed until it was asked to hand over, and now none leads"; tm status | sed -n '/^query-1/,$p' | tail -n +3 | cut -c1-220; fi
touch "$DIR/over"; exit $FAILED
