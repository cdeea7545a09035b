#!/bin/bash
# Bug: L20
# State: mended
. "$(dirname "$0")/../lib.sh"
# promises.md: "The bucket alone brings back the database, and two histories never mix."
# The store comes up on the bucket of another history, which is shorter and has the same generation. The idle uploader does not notice,
# and fills the "gap" after that log with its own, which has a record's end there too. Right: that bucket is left as it is, and a restore gives its rows.
up --replicas 1 --query-nodes 0 --set autovacuum=off
BUCKET=$(st "s['store']['dir']")
write() { q "$OLTP" -c "INSERT INTO t SELECT '$1' FROM generate_series(1, 5000)" -c "${2:-}" >/dev/null && tm checkpoint >/dev/null 2>&1 || exit 2; }
q "$OLTP" -c "CREATE TABLE t (history text)" && tm down >/dev/null 2>&1 || exit 2
cp -a "$DIR/c/nodes" "$BUCKET" "$DIR"
up; write other "SELECT pg_switch_wal()"; tm down --now >/dev/null 2>&1 || exit 2
rm -r "$DIR/c/nodes"; mv "$BUCKET" "$DIR/other"; mv "$DIR/nodes" "$DIR/bucket" "$DIR/c"
up; write ours "SELECT pg_switch_wal()"; for _ in 1 2 3 4; do write ours; done
tm node stop store-1 >/dev/null 2>&1; rm -r "$BUCKET"; cp -a "$DIR/other" "$BUCKET"; tm node start store-1 >/dev/null 2>&1
sleep 15; tm down --now >/dev/null 2>&1; rm -r "$DIR/c/nodes"
diff -rq "$DIR/other/log" "$BUCKET/log" || bad "the other history's log has been changed"
tm restore && timeout 60 "$BIN" up --detach --dir "$DIR/c" >/dev/null || { bad "it cannot be restored"; exit 1; }
rows=$(q "$OLTP" -c "SELECT string_agg(DISTINCT history, ' ') || count(*) FROM t" 2>&1 | head -1)
[ "$rows" = other5000 ] || bad "the table has $rows"
exit $FAILED
