#!/bin/bash
# C70. Promised: "Run an interrupted restore again", and "The two histories never mix" (docs/restore.md; P73, P141); `checkpoint` publishes all (P94).
# A `restore --config` stalls as it writes the lake's head. The operator runs it again, and the cluster goes on. Then the first one's request
# gets through. It fails its condition, and writes again: the lake goes back to that command's epoch, and loses its later cuts.
# No cut is published any more, even after a restart. CONTROL=1 kills the first command before its request gets through.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../operator/deployed.inc"
soon() { local end=$((SECONDS + 40)); until "$@" 2>"$DIR/said"; do [ $SECONDS -lt $end ] || { cat "$DIR/said" >&2; exit 2; }; sleep 0.2; done; }
found; q "$OLTP" -c "CREATE TABLE t AS SELECT 'before' AS note" && tm checkpoint >/dev/null 2>&1 || exit 2
also_stop; rm -rf "$DIR"/data/safekeeper-*/*; start store-1 safekeeper-{1,2,3}
soon tm restore --config "$DIR/etc/gateway-1.toml" --dry-run >/dev/null

# The first command's way to the store. It stalls at the first write of the lake's head, and goes on once $DIR/healed exists.
store=$(sed -n 's,^endpoint = "http://\(.*\)",\1,p' "$DIR/etc/gateway-1.toml"); way=$((${PORT:-7400} + 98))
python3 - "$store" $way "$DIR" <<'PYTHON' &
import asyncio, os, re, sys
(host, port), way, home = sys.argv[1].split(":"), sys.argv[2], sys.argv[3]
async def carry(source, sink):
    try:
        while data := await source.read(65536):
            if re.match(rb"PUT \S*/lake/head ", data): open(home + "/stalled", "w").close()
            while os.path.exists(home + "/stalled") and not os.path.exists(home + "/healed"): await asyncio.sleep(0.05)
            sink.write(data); await sink.drain()
    except OSError: pass
    sink.close()
async def serve(reader, writer):
    theirs = await asyncio.open_connection(host, port)
    await asyncio.gather(carry(reader, theirs[1]), carry(theirs[0], writer))
async def main():
    server = await asyncio.start_server(serve, "127.0.0.1", way)
    open(home + "/listens", "w").close(); await server.serve_forever()
asyncio.run(main())
PYTHON
S3_PID=$!; soon test -e "$DIR/listens"
(umask 077; sed "s,^endpoint = .*,endpoint = \"http://127.0.0.1:$way\"," "$DIR/etc/gateway-1.toml" >"$DIR/first.toml")
"$BIN" restore --config "$DIR/first.toml" --dir "$DIR/elsewhere" >"$DIR/first" 2>&1 & first=$!
soon test -e "$DIR/stalled"

soon tm restore --config "$DIR/etc/gateway-1.toml" >/dev/null; cp "$DIR/said" "$DIR/second"
# The store stays up, and the others get their new files.
stop safekeeper-{1,2,3}; layout "$(grep -oE '(epoch|shards) = [0-9]+' "$DIR/second")" || exit 2
start ${NODES/store-1/}; soon q "$OLTP" -c ""
q "$OLTP" -c "INSERT INTO t VALUES ('acknowledged')" || exit 2
publishes() { timeout 15 "$BIN" checkpoint --dir "$DIR/c" >/dev/null 2>"$DIR/said"; }
soon publishes
[ -z "${CONTROL:-}" ] || kill -9 $first
touch "$DIR/healed"; wait $first; tail -n 1 "$DIR/first"
q "$OLTP" -c "INSERT INTO t VALUES ('later')" || exit 2
publishes && exit 0
also_stop; start $NODES; soon q "$OLTP" -c ""
publishes || bad "no cut is published, though every node was restarted: $(tail -n 1 "$DIR/said")"
got=$(PGCONNECT_TIMEOUT=5 timeout 15 psql -XAt "$OLAP" -c "SELECT count(*) FROM t" 2>&1); [ "$got" = 3 ] || bad "an analyst gets: $got"
exit $FAILED
