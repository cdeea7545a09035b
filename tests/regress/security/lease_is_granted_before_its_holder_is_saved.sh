#!/bin/bash
# Bug: S25
# State: mended
# Promised: no query node honours a right once the statement that withdrew it has returned (P188).
# A query node gets its lease before any safekeeper has asked the leader for the holders. It hangs, and is removed, and all primaries lose their disks.
# Safekeepers whose files lack the primaries stand for that moment. One safekeeper is away during the grant, and another at the failover.
# Right: the lease is granted, and the REVOKE waits for it.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up --query-nodes 1; role
q "$OLTP" -c "CREATE TABLE t AS SELECT 42 n" -c "GRANT SELECT ON t TO u" || exit 2
soon() { local end=$((SECONDS + 90)); until "$@" >/dev/null 2>&1; do [ $SECONDS -lt $end ] && sleep 0.2 || { echo "never: $*"; exit 2; }; done; }
leave_out() { local file=$DIR/c/config/$1.toml; awk -v RS= -v ORS='\n\n' "NR == 1 || !/name = \"$2/" "$file" >"$DIR/new" && cat "$DIR/new" >"$file" || exit 2; }
start() { (setsid "$BIN" "${1%-*}" --config "$DIR/c/config/$1.toml" >>"$DIR/c/logs/$1.log" 2>&1 &); }
pid_of() { st "n['$1']['pids'][0]"; }
is_gone() { ! kill -0 "$1" || grep -q '^State:.Z' "/proc/$1/status"; }
end() { kill -9 "$@"; for pid; do soon is_gone "$pid"; done; }
is_up() { [ "$(st "n['$1']['state']")" = up ]; }
reads() { [ "$(tell reader "SET tidemark.read_at = available; TABLE t")" = 42 ]; }

end "$(pid_of query-1)"
for it in safekeeper-{1,2,3}; do
    end "$(pid_of $it)"; leave_out $it primary-; rm -f "$DIR/c/nodes/$it"/lease-holders-*; start $it; soon is_up $it
done
tm handover >/dev/null || exit 2
PAUSED=$(pids pageserver); PRIMARIES=$(pids primary); FIRST=$(pid_of safekeeper-1)
end "$(pid_of safekeeper-3)"; start query-1; soon q "$U_OLAP" -c "TABLE t"; open reader "$U_OLAP"; soon reads
# It returns once the node has asked for a lease.
q "$OLTP" -c "ALTER ROLE u LOGIN" || exit 2
QUERY=$(pid_of query-1); sleep 2; kill -STOP "$QUERY"
start safekeeper-3; soon is_up safekeeper-3; soon q "$OLTP" -c "CREATE TABLE IF NOT EXISTS caught_up ()"

end $PRIMARIES "$FIRST"
for it in primary-{1,2}; do leave_out $it query-1; rm -rf "${DIR:?}/c/nodes/$it"/*; start $it; done
soon q "$OLTP" -c ""
# More than its sockets hold, so that the REVOKE is not waiting there.
for i in {1..30}; do q "$OLTP" -c "CREATE TABLE filler_$i AS SELECT md5(random()::text) FROM generate_series(1, 30000)"; done
timeout 120 psql -Xq "$OLTP" -c "REVOKE SELECT ON t FROM u" || bad "the REVOKE never returns"
kill -STOP $PAUSED; kill -CONT "$QUERY"; got=$(tell reader "TABLE t"); kill -CONT $PAUSED
[ "$got" != 42 ] || bad "the old process has honoured the grant after REVOKE returned"
exit $FAILED
