#!/bin/bash
# Bug: B126
# State: mended
# CI: no
# B126. `bench --oltp URL` must reach a server that requires TLS.
. "$(dirname "$0")/../lib.sh"
up --tls-on-loopback --query-nodes 0
"$BIN" bench --oltp "$OLTP?sslmode=require" >"$DIR/told" 2>&1 & BENCH=$!
also_stop() { kill $BENCH; }
until [ -n "$(q "$OLTP" -c "SELECT rolname FROM pg_roles WHERE oid >= 16384")" ]; do
    kill -0 $BENCH 2>/dev/null || { bad "$(cat "$DIR/told")"; break; }; [ $SECONDS -lt 90 ] || exit 2; sleep 0.2
done
exit $FAILED
