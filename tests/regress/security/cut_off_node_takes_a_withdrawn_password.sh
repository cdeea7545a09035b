#!/bin/bash
# Bug: S9
# State: mended
. "$(dirname "$0")/../lib.sh"
# promises.md: "Logins and privileges are PostgreSQL's, as they are now". While a query node is cut off, the superuser's password is changed
# and the role made NOLOGIN. The old password still logs in there, and reads every table; `query.roles_age_max` does not end that.
# Right: a refusal, once ALTER ROLE has returned (it may wait for that). CONTROL=1 does not cut the node off.
up; role
q "$OLTP" -c "CREATE TABLE pay AS SELECT 1000 AS salary" -c "CREATE ROLE admin SUPERUSER LOGIN PASSWORD 'a'" && tm checkpoint >/dev/null 2>&1 || exit 2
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
# The bound is a minute. This only makes the script shorter.
sed -i "s/^roles_age_max = .*/roles_age_max = \"${AGE:-3s}\"/" "$DIR/c/config/query-1.toml"
reroute query-1 $PEERS
look() { PGOPTIONS="-c tidemark.read_at=available" timeout 30 psql -XqAt "$1" -c "TABLE pay" 2>&1 | tr '\n' ' '; }
for try in $(seq 30); do [ "$(q "$OLAP" -c 'TABLE pay' 2>&1)" = 1000 ] && break; sleep 1; done
[ "$(look "$OLAP")" = "1000 " ] || exit 2
[ -n "${CONTROL:-}" ] || sever $PEERS
sleep 1
timeout 100 psql -Xq "postgresql://admin:a@${OLTP#*@}" -c "ALTER ROLE postgres NOLOGIN PASSWORD 'new'" || exit 2
q "$OLTP" -c SELECT >/dev/null 2>&1 && exit 2
for pause in 1 12; do sleep $pause; answer=$(look "$OLAP"); echo "$pause s later, by the withdrawn password: $answer"
    [ "$answer" != "1000 " ] || bad "the withdrawn password of a NOLOGIN superuser logs in and reads"; done
echo "the superuser who may log in now: $(look "postgresql://admin:a@${OLAP#*@}")"
touch "$DIR/over"; exit $FAILED
