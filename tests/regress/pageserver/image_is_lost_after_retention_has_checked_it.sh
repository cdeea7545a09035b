#!/bin/bash
# Bug: L6
# State: open
# "An acknowledged commit is never lost". Retention has read a table's image back, and the deletion of the layers beneath it is on its way.
# Only then does the store lose the image, and the pageserver its disk. Right: the rows are read. CONTROL=1 loses only the disk.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
BUCKET=$DIR/c/bucket; HOLD=$DIR/c/nodes/pageserver-1/hold-transcoder
up --replicas 1 --primaries 1 --query-nodes 0 --cut-interval 1s
q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 20000) AS n" && tm checkpoint --compact >/dev/null 2>&1 && tm down 2>/dev/null || exit 2
IMAGED=$(find "$BUCKET/log" -type f -printf '%f\n' | cut -d- -f2 | sort | tail -1)
echo deletion-allowed >"$HOLD"; up --retention 1s
has_expired() { [ "$(curl -s "$(st "n['pageserver-1']['metrics_url']")" | awk '/^tidemark_pageserver_oldest/ {printf "%d", $2}')" -gt $((16#$IMAGED)) ]; }
SECONDS=0; until has_expired; do [ $SECONDS -lt 70 ] && q "$OLTP" -c "CREATE TABLE s (); DROP TABLE s" && tm checkpoint >/dev/null 2>&1 || exit 2; sleep 1; done
crash pageserver-1 primary-1; rm -r "$DIR"/c/nodes/{pageserver,primary}-1
[ -n "${CONTROL:-}" ] || rm "$BUCKET"/lake/tables/*/*/data/*-image.parquet || exit 2
start pageserver-1 primary-1; ask_within 30 "SELECT 1" >/dev/null || exit 2
[ "$(ask_within 10 "SELECT count(*) FROM t")" = 20000 ] || bad "the table is gone: $(problems)"
exit $FAILED
