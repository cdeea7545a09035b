#!/bin/bash
# Bug: S25
# State: mended
# S25. Promised: no query node honours a right once the statement that withdrew it has returned (P188).
# A query node hangs, and is taken out of the primaries' files. Those restart, and the old process wakes after a REVOKE. Right: that waits for its lease.
# With WIPE=1 the primaries lose their disks too.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up --query-nodes 1; role; open reader "$U_OLAP"
q "$OLTP" -c "CREATE TABLE t AS SELECT 42 n" -c "GRANT SELECT ON t TO u" || exit 2
[ "$(tell reader "SET tidemark.max_wait = '30s'; TABLE t; RESET tidemark.max_wait; SET tidemark.read_at = available")" = 42 ] || exit 2
sleep 2; QUERY=$(pids query); PAUSED=$(pids pageserver); PRIMARIES=$(pids primary); kill -STOP $QUERY; kill -9 $PRIMARIES; sleep 1
for it in primary-{1,2}; do file=$DIR/c/config/$it.toml
    awk -v RS= -v ORS='\n\n' '!/name = "query-1"/' "$file" >"$DIR/new" && cat "$DIR/new" >"$file" || exit 2
    [ -z "${WIPE:-}" ] || rm -rf "${DIR:?}/c/nodes/$it"/*
    (setsid "$BIN" primary --config "$file" >>"$DIR/c/logs/$it.log" 2>&1 &)
done
end=$((SECONDS + 60)); until q "$OLTP" -c "" 2>/dev/null; do [ $SECONDS -lt $end ] || exit 2; done
# More than its sockets hold, so that the REVOKE is not waiting there.
for i in {1..30}; do q "$OLTP" -c "CREATE TABLE filler_$i AS SELECT md5(random()::text) FROM generate_series(1, 30000)"; done
timeout 5 psql -Xq "$OLTP" -c "REVOKE SELECT ON t FROM u"; case $? in 0) ;; 124) exit 0 ;; *) exit 2 ;; esac
kill -STOP $PAUSED; kill -CONT $QUERY; got=$(tell reader "TABLE t"); kill -CONT $PAUSED
[ "$got" != 42 ] || bad "the old process has honoured the grant after REVOKE returned"
exit $FAILED
