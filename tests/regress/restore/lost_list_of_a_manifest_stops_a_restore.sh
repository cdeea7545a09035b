#!/bin/bash
# Bug: L13
# State: mended
# "The bucket alone brings back the database." All disks are lost, and a list of a large manifest. Right: every row comes back, and so does the list.
. "$(dirname "$0")/../lib.sh"
LISTS=$DIR/c/bucket/pages/0/lists
up --replicas 1 --primaries 1 --query-nodes 0
for n in {0..17}; do q "$OLTP" -c "$(seq -f "CREATE SEQUENCE s%g;" $((n * 500 + 1)) $((n * 500 + 500)))" || exit 2; done
q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 1000) AS n" && tm checkpoint >/dev/null 2>&1 && tm down --now 2>/dev/null || exit 2
[ -n "$(ls "$LISTS")" ] && rm -r "$DIR/c/nodes" "${LISTS:?}"/* || exit 2
tm restore >/dev/null 2>"$DIR/err" || { bad "$(cat "$DIR/err")"; exit 1; }
up; [ "$(q "$OLTP" -c "SELECT count(*), nextval('s9000') FROM t")" = "1000|1" ] || bad "rows are lost"
SECONDS=0; until [ -n "$(ls "$LISTS")" ]; do [ $SECONDS -lt 90 ] && sleep 0.3 || { bad "the list is not written again"; break; }; done
exit $FAILED
