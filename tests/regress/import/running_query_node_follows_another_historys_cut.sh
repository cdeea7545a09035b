#!/bin/bash
# Bug: W132
# State: mended
# W132 rest. Promised: there is one history, and nodes do not read another cluster's bucket (P3, P147).
# While no pageserver or safekeeper is up, the store comes back on the bucket of a copy that went its own way. A query node that has run
# all along moves to that copy's later cut, and gives its rows to analysts and to other engines. The control reads before the exchange.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up; q "$OLTP" -c "CREATE TABLE t AS SELECT 'own' AS history" && { tm checkpoint && tm down; } >/dev/null 2>&1 && cp -a "$DIR/c" "$DIR/early" || exit 2
up; q "$OLTP" -c "INSERT INTO t SELECT 'other' FROM generate_series(1, 20000)" && { tm checkpoint && tm down; } >/dev/null 2>&1 || exit 2
mv "$DIR/c" "$DIR/other" && mv "$DIR/early" "$DIR/c" || exit 2
for node in "$DIR"/c/nodes/pageserver-*; do touch "$node/hold-transcoder"; done
up; URL=$(st "s['catalog_url']") TOKEN=$(st "s['catalog_token']"); open reader "$OLAP"
nodes() { for name in "${@:2}"; do timeout 30 "$BIN" node "$1" "$name" --dir "$DIR/c" >/dev/null 2>&1; done; }
served() { curl -s -m 2 --noproxy '*' -H "Authorization: Bearer $TOKEN" "$URL/v1/5/namespaces/public/tables/t" | grep -oP '"total-records":"\K\d+'; }
counted() { tell reader "SET tidemark.max_wait = '1s'; SET tidemark.read_at = available; SELECT count(*) FROM t"; }
[ "$(served)" = 1 ] || exit 2
nodes stop pageserver-{1,2} safekeeper-{1,2,3}
[ "$(counted) $(served)" = "1 1" ] || exit 2
nodes stop store-1; mv "$DIR/c/bucket" "$DIR/own" && mv "$DIR/other/bucket" "$DIR/c" || exit 2; nodes start store-1
end=$((SECONDS + 8))
while [ $SECONDS -lt $end ]; do answers="$(counted), $(served)"; [[ $answers != *20001* ]] || got=$answers; sleep 0.3; done
[ -z "${got:-}" ] || bad "the table has 1 row, and analysts and other engines get: $got"
[ "$(counted)" = 1 ] || bad "the node does not answer from its own position"
exit $FAILED
