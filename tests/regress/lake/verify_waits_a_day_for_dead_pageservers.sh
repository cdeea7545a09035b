#!/bin/bash
# Bug: C49
# State: mended
# CI: no
# B64 rest. With dead pageservers `verify` fails after a minute, and says why. But if they die once the row store has given a table, it (and so
# `import`) waits for a day. Right: it ends, or names them, within 100 s. Control: they are only paused for 2 s.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
up; q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 1000) AS n" && tm checkpoint >/dev/null 2>&1 || exit 2
port=$(st "n['query-1']['address'].split(':')[-1]"); pageservers=$(pids pageserver-1 pageserver-2); relayed=$((${PORT:-7400} + 98))
# A relay to the query node, which holds one COPY back until the file "held" is removed.
python3 - "$port" $relayed "$DIR/held" <<'PY' & relay=$!
import asyncio, os, re, sys
port, relayed, held = sys.argv[1:]
async def carry(source, sink):
    while data := await source.read(1 << 16):
        is_of_t = b"COPY" in data and re.search(rb'public"?\."?t\b', data)
        if is_of_t and os.path.exists(held + "-next"): os.rename(held + "-next", held)
        while is_of_t and os.path.exists(held): await asyncio.sleep(0.1)
        sink.write(data)
    sink.close()
async def link(reader, writer):
    far = await asyncio.open_connection("127.0.0.1", port)
    await asyncio.gather(carry(reader, far[1]), carry(far[0], writer), return_exceptions=True)
async def main(): await (await asyncio.start_server(link, "127.0.0.1", relayed)).serve_forever()
asyncio.run(main())
PY
also_stop() { kill $relay; }
sed -i "s/127.0.0.1:$port\"/127.0.0.1:$relayed\"/" "$DIR/c/cluster.toml"; sleep 1
hangs() {
    at=$(q "$OLTP" -c "UPDATE t SET n = -n WHERE n < 10" -c "SELECT pg_current_xact_id()" -c "SELECT pg_current_wal_lsn() - 3" | tail -n 1)
    touch "$DIR/held-next"; "$BIN" verify --dir "$DIR/c" --at "$at" >"$DIR/said" 2>&1 & verify=$!
    until [ -e "$DIR/held" ]; do kill -0 $verify && sleep 0.1 || exit 2; done
    sleep 3; kill -STOP $pageservers; rm "$DIR/held"; sleep 2; kill "$1" $pageservers
    timeout 100 tail --pid $verify -f /dev/null; kill $verify 2>/dev/null && ! grep -q pageserver "$DIR/said"
}
! hangs -CONT && wait $verify || { cat "$DIR/said"; exit 2; }
hangs -KILL && bad "100 s after both pageservers died, verify waits, and says only: $(tail -n 1 "$DIR/said")"
exit $FAILED
