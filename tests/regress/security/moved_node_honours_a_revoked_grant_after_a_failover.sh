#!/bin/bash
# Bug: S25
# State: mended
# S19. Promised: no query node honours a right once the statement that withdrew it has returned (P188).
# A query node hangs, and its successor runs at another address. After a handover REVOKE returns at once, and the old process wakes and honours the grant.
# The control has no handover, and its REVOKE waits for a minute.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up; role; open reader "$U_OLAP"
q "$OLTP" -c "CREATE TABLE t AS SELECT 42 n" || exit 2
QUERY=$(st "n['query-1']['pids'][0]"); old=$(st "n['query-1']['address'].split(':')[1]"); new=$((${PORT:-7400} + 90))
sed "s/:$old\"/:$new\"/; s/:$((old + 1))\"/:$((new + 1))\"/; s|nodes/query-1|nodes/moved|" "$DIR/c/config/query-1.toml" >"$DIR/moved.toml"
mkdir "$DIR/c/nodes/moved"; "$BIN" query --config "$DIR/moved.toml" 2>"$DIR/moved.log" & OPENED+=" $!"
for _ in {1..30}; do sleep 1; q "${OLAP/:$old/:$new}" -c "TABLE t" >/dev/null 2>&1 && break; done
is_honoured() { q "$OLTP" -c "GRANT SELECT ON t TO u" || exit 2
    [ "$(tell reader "SET tidemark.max_wait = '30s'; SET tidemark.read_at = latest; TABLE t; RESET tidemark.max_wait; SET tidemark.read_at = available")" = 42 ] || exit 2
    sleep 2; kill -STOP $QUERY; "$@" || exit 2
    # More than its sockets hold, so that the REVOKE is not waiting there.
    for i in {1..30}; do q "$OLTP" -c "CREATE TABLE filler_$1_$i AS SELECT md5(random()::text) FROM generate_series(1, 30000)"; done
    began=$SECONDS; q "$OLTP" -c "REVOKE SELECT ON t FROM u" || exit 2; took=$((SECONDS - began))
    kill -STOP $PAUSED; kill -CONT $QUERY; got=$(tell reader "TABLE t"); kill -CONT $PAUSED
    echo "$*: REVOKE took $took s, and then: $got"; [ "$got" = 42 ]; }
PAUSED=$(st "*[x['pids'][0] for x in n.values() if x['role'] == 'pageserver']")
is_honoured true && exit 2
is_honoured tm handover && bad "the old process has honoured the grant after REVOKE returned"
exit $FAILED
