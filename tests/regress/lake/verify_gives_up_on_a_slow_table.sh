#!/bin/bash
# Bug: B64
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# B64. A table takes ten minutes to reach the position, and `verify` must still compare it. Needs cc.
# The pageservers hold it up for a moment, in which the query node's monotonic clocks are put ahead. CONTROL=1 leaves them alone.
soon() { local end=$((SECONDS + 40)); until "$@"; do [ $SECONDS -lt $end ] || { echo "never: $*"; finish 2; }; sleep 0.1; done; }
finish() { kill -9 $NODE; tm down --now >/dev/null 2>&1; exit $1; }
is_called() { ss -Htnp state established "dport = :$QUERY_PORT" | grep -q "pid=$VERIFY,"; }
says() { [ "$(q "$OLAP" -c "SET tidemark.read_at = '$1'" -c "$2" 2>&1)" = 1 ]; }
up
q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 1000) AS n" && tm checkpoint >/dev/null 2>&1 || exit 2
AT=$(q "$OLTP" -c "UPDATE t SET n = -n WHERE n < 10" -c "SELECT pg_current_xact_id()" -c "SELECT pg_current_wal_lsn() - 3" | tail -n 1)
head -c 8 /dev/zero >"$DIR/missed"
cc -O1 -shared -fPIC -DWHERE="\"$DIR\"" "$(dirname "$0")/../../promises/still.c" -o "$DIR/still.so" && chmod a+r "$DIR"/{missed,still.so} || exit 2
tm node stop query-1 >/dev/null 2>&1
LD_PRELOAD=$DIR/still.so "$BIN" query --config "$DIR/c/config/query-1.toml" >>"$DIR/c/logs/query-1.log" 2>&1 & NODE=$!
soon says "$AT" "SELECT 1"

PAGESERVERS=$(st "' '.join(str(x['pids'][0]) for x in n.values() if x['role'] == 'pageserver')")
QUERY_PORT=$(st "n['query-1']['address'].split(':')[-1]")
kill -STOP $NODE
"$BIN" verify --dir "$DIR/c" --at "$AT" & VERIFY=$!
soon is_called
kill -STOP $PAGESERVERS; kill -CONT $NODE
soon says available "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'COPY%' AND wait_event = 'Position'"
[ -n "${CONTROL:-}" ] || python3 -c 'import struct, sys; open(sys.argv[1], "r+b").write(struct.pack("q", -600 * 10**9))' "$DIR/missed"
sleep 2
kill -CONT $PAGESERVERS
wait $VERIFY || bad "verify has given up on a cluster that was only slow"
finish $FAILED
