#!/bin/bash
# Bug: S36
# State: mended
# S25 rest. Promised: no query node honours a right once the statement that withdrew it has returned (P188).
# While the waiting primary is paused, a query node starts, hangs, and is taken out of the primaries' files. All safekeepers have saved its name.
# The leader dies, and the other wakes and leads without asking them. Control: RESTART=1, in which it is started anew, and asks.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/asking.sh"; . "$HERE/lib/nodes.inc"
up --query-nodes 1; role; q "$OLTP" -c "CREATE TABLE t AS SELECT 42 n" || exit 2
leader=$(st "*[k for k, x in n.items() if x['state'] == 'leading']"); other=primary-$((3 - ${leader#*-}))
LEADER=$(pids "$leader"); OTHER=$(pids "$other"); PAUSED=$(pids pageserver-{1,2})
# The withdrawal ends the lease of the node that is down, so no list has it.
crash query-1; q "$OLTP" -c "GRANT SELECT ON t TO u" -c "REVOKE SELECT ON t FROM u" || exit 2
sleep 2; kill -STOP $OTHER; launch query-1
end=$((SECONDS + 60)); until q "$U_OLAP" -c "" 2>/dev/null; do [ $SECONDS -lt $end ] && sleep 0.3 || exit 2; done
open reader "$U_OLAP"
q "$OLTP" -c "GRANT SELECT ON t TO u" || exit 2
[ "$(tell reader "SET tidemark.max_wait = '30s'; TABLE t; RESET tidemark.max_wait; SET tidemark.read_at = available")" = 42 ] || exit 2
end=$((SECONDS + 20)); until [ "$(grep -ls query-1 "$DIR"/c/nodes/safekeeper-*/lease-holders-1.json | wc -l)" = 3 ] || [ $SECONDS -ge $end ]; do sleep 0.2; done
QUERY=$(st "*n['query-1']['pids']"); kill -STOP $QUERY
for file in "$DIR"/c/config/primary-{1,2}.toml; do
    awk -v RS= -v ORS='\n\n' '!/name = "query-1"/' "$file" >"$DIR/new" && cat "$DIR/new" >"$file" || exit 2
done
kill -9 $LEADER; sleep 1
if [ -n "${RESTART:-}" ]; then kill -9 $OTHER; sleep 1; launch "$other"; else kill -CONT $OTHER; fi
ask_within 60 "" || exit 2
# More than its sockets hold, so that the REVOKE is not waiting there.
for i in {1..30}; do q "$OLTP" -c "CREATE TABLE filler_$i AS SELECT md5(random()::text) FROM generate_series(1, 30000)"; done
timeout 5 psql -Xq "$OLTP" -c "REVOKE SELECT ON t FROM u"; case $? in 0) ;; 124) exit 0 ;; *) exit 2 ;; esac
kill -STOP $PAUSED; kill -CONT $QUERY; got=$(tell reader "TABLE t"); kill -CONT $PAUSED
echo "REVOKE has returned, and the old process says: $got"
[ "$got" != 42 ] || bad "the old process has honoured the grant after REVOKE returned"
exit $FAILED
