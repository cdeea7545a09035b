#!/bin/bash
# Bug: L5
# State: mended
. "$(dirname "$0")/../lib.sh"
# promises.md: "A replica keeps its pages while the image that would replace them is lost." That holds only for a table's Parquet.
# The bucket loses a new index's layers before the follower has fetched them. The follower logs that it cannot fetch them, adopts
# the manifest all the same, and deletes its own good copy. The loss of one directory, the uploader's, then loses the pages.
# CONTROL=1 loses nothing.
up --retention 3s --cut-interval 1s --lake-grace 1s
BUCKET=$(st "s['store']['dir']")
q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 100000) AS id" && tm checkpoint --compact >/dev/null 2>&1 || exit 2
for name in pageserver-1 pageserver-2; do
    curl -s "$(st "n['$name']['metrics_url']")" | grep -q '^tidemark_pageserver_generation 0' && FOLLOWER=$name || UPLOADER=$name
done
PID=$(st "n['$FOLLOWER']['pids'][0]")
q "$OLTP" -c "CREATE INDEX ON t (id)" && tm checkpoint >/dev/null 2>&1 || exit 2
sleep 2; kill -STOP "$PID"; ls "$BUCKET"/pages/0/*/images-* >"$DIR/before"
q "$OLTP" -c "UPDATE t SET id = id + 1 WHERE id % 100 = 0"
timeout 8 "$BIN" checkpoint --compact --dir "$DIR/c" >/dev/null 2>&1    # It images the index, and then waits for the follower's hold.
LOST=$(ls -S "$BUCKET"/pages/0/*/images-* | grep -vFf "$DIR/before" | head -1)
[ -n "$LOST" ] || { kill -CONT "$PID"; exit 2; }
[ -n "${CONTROL:-}" ] || { rm "$LOST"; echo "the bucket loses ${LOST#"$BUCKET"/}"; }
kill -CONT "$PID"; sleep 5
timeout 30 "$BIN" checkpoint --compact --dir "$DIR/c" >/dev/null 2>&1; sleep 3
echo "$FOLLOWER: $(grep -a -m1 -o 'cannot warm up.*' "$DIR/c/logs/$FOLLOWER.log")"; echo "problems in the status: [$(problems)]"
tm down --now 2>/dev/null; rm -r "$DIR/c/nodes/$UPLOADER" "$DIR"/c/nodes/primary-*
timeout 30 "$BIN" up --detach --dir "$DIR/c" >/dev/null 2>&1
got=$(q "$OLTP" -c "SET enable_seqscan = off" -c "SELECT count(*) FROM t WHERE id > 0" 2>&1 | head -2)
[ "$got" = 100000 ] || bad "with $FOLLOWER's directory intact: $got $(grep -aho 'pages/0/[^ ]* is missing from the bucket' "$DIR"/c/logs/primary*.log | tail -1)"
exit $FAILED
