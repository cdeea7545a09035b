#!/bin/bash
# Bug: S10
# State: mended
. "$(dirname "$0")/../lib.sh"
# promises.md: "Logins and privileges are PostgreSQL's, as they are now". A query node is cut off, and a grant is revoked. After REVOKE
# has returned, a session at `available` goes on reading the table, for a minute. Right: any error, from the moment that REVOKE returns
# (it may wait for that). CONTROL=1 does not cut the node off. The session is followed to its first refusal, or for 75 s.
up; role
q "$OLTP" -c "CREATE TABLE pay AS SELECT 1000 AS salary" -c "GRANT SELECT ON pay TO u" || exit 2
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
PEERS="safekeeper-1 safekeeper-2 safekeeper-3 pageserver-1 pageserver-2 store-1"
reroute query-1 $PEERS
for try in $(seq 30); do [ "$(q "$U_OLAP" -c 'TABLE pay' 2>&1)" = 1000 ] && break; sleep 1; done
coproc S { psql -XqAt "$U_OLAP" 2>&1; }
ask() { echo "$1; " >&"${S[1]}"; echo '\echo END' >&"${S[1]}"; answer=; while read -r -t 30 line <&"${S[0]}" && [ "$line" != END ]; do answer+=$line; done; }
ask "TABLE pay"; ask "SET tidemark.read_at = 'available'"; ask "TABLE pay"; [ "$answer" = 1000 ] || { echo "$answer"; exit 2; }
[ -n "${CONTROL:-}" ] || sever $PEERS
sleep 1
timeout 100 psql -Xq "$OLTP" -c "REVOKE SELECT ON pay FROM u" || exit 2
q "$U_OLTP" -c "TABLE pay" >/dev/null 2>&1 && exit 2
began=$SECONDS; reads=0; sleep 1
while ask "TABLE pay"; [ "$answer" = 1000 ] && [ $((SECONDS - began)) -lt 75 ]; do reads=$((reads + 1)); sleep 1; done
echo "$((SECONDS - began)) s after REVOKE: $answer"
[ $reads = 0 ] || bad "the role read the table $reads times after REVOKE had returned, while the transaction endpoint refused it"
touch "$DIR/over"; exit $FAILED
