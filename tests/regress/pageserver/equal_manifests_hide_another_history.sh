#!/bin/bash
# Bug: L22
# State: mended
# "Two histories never mix." A copy of a stopped cluster commits, and `down` archives that before any round is published. So its bucket differs from
# the original's in that log alone, which the original's store now shows. Right: it gets no other log, and the status says why.
. "$(dirname "$0")/../lib.sh"
BUCKET=$DIR/c/bucket
up --replicas 1 --primaries 1 --query-nodes 0
q "$OLTP" -c "CREATE TABLE t (history text)" && tm checkpoint >/dev/null 2>&1 && tm down --now 2>/dev/null && cp -a "$DIR/c" "$DIR/old" || exit 2
up; q "$OLTP" -c "INSERT INTO t VALUES ('other')" && tm down 2>/dev/null || exit 2
mv "$BUCKET/log" "$DIR/other" && rm -r "$DIR/c" && mv "$DIR/old" "$DIR/c" || exit 2
echo write-allowed >"$DIR/c/nodes/pageserver-1/hold-transcoder"
up; q "$OLTP" -c "INSERT INTO t SELECT 'ours' FROM generate_series(1, 5000)" && tm node stop store-1 2>/dev/null || exit 2
mv "$BUCKET/log" "$DIR/ours" && cp -a "$DIR/other" "$BUCKET/log" && rm -rf "$BUCKET/pages/0/staged" && tm node start store-1 2>/dev/null || exit 2
rm "$DIR/c/nodes/pageserver-1/hold-transcoder"
timeout 80 "$BIN" checkpoint --dir "$DIR/c" >/dev/null 2>&1 &
until problems | grep -q "another history"; do kill -0 $! 2>/dev/null || break; sleep 0.3; done
kill $! 2>/dev/null
diff -r "$DIR/other" "$BUCKET/log" || { bad "the other history's log was added to"; exit 1; }
grep -q "another history" "$DIR/c/logs/pageserver-1.log" || bad "nothing says why uploads wait: $(problems)"
tm node stop store-1 2>/dev/null && rm -r "$BUCKET/log" && mv "$DIR/ours" "$BUCKET/log" && tm node start store-1 2>/dev/null || exit 2
tm checkpoint >/dev/null 2>&1 || bad "uploads do not go on in the right bucket: $(problems)"
exit $FAILED
