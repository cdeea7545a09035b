#!/bin/bash
# State: mended
# CI: no
# After `tidemark restart`, an application that closes its session ends every analyst's, and their address refuses connections for up to 10 s.
# Usage: THIS path/to/tidemark. CONTROL=1 leaves out the restart.
set -u
BIN=$(realpath "${1:?give the tidemark binary}"); DIR=$(mktemp -d); chmod 755 "$DIR"
tm() { "$BIN" "$@" --dir "$DIR/c"; }
st() { tm status --json | python3 -c "import json,sys; print(json.load(sys.stdin)['$1'])"; }
q() { psql -XqAt -v ON_ERROR_STOP=1 "$@"; }
await() { until [ -s "$DIR/$1" ] || [ ! -d "$DIR" ]; do sleep 0.05; done; }
trap 'tm down --now >/dev/null 2>&1; rm -rf "$DIR"' EXIT
tm up --detach --port "${PORT:-7400}" >/dev/null 2>&1 || exit 2
OLTP=$(st oltp_url); ANALYSTS=$(st analysts_url); failed=0
{ echo 'SELECT 1;'; await leave; } | PGSSLMODE=require q "$OLTP" >"$DIR/app" &
await app
[ -n "${CONTROL:-}" ] || tm restart >/dev/null 2>&1 || exit 2
for _ in $(seq 150); do q "$ANALYSTS" -c 'SELECT 1' >/dev/null 2>&1 && break; sleep 0.1; done
# The restart is over. An analyst logs in, and then the application logs out.
{ echo 'SELECT 1;'; await again; echo 'SELECT 2;'; } | q "$ANALYSTS" >"$DIR/analyst" 2>&1 & analyst=$!
await analyst; echo >"$DIR/leave"; sleep 1; echo >"$DIR/again"
wait $analyst || { echo "BAD: a session that began after the restart: $(sed -n 2p "$DIR/analyst")"; failed=1; }
began=$SECONDS
if ! q "$ANALYSTS" -c 'SELECT 1' >/dev/null 2>&1; then
    until q "$ANALYSTS" -c 'SELECT 1' >/dev/null 2>&1 || ((SECONDS > began + 30)); do sleep 0.1; done
    echo "BAD: the analysts' address refused connections for $((SECONDS - began)) s"; failed=1
fi
((failed)) || echo ok
exit $failed
