#!/bin/bash
# Bug: L5
# State: mended
. "$(dirname "$0")/../lib.sh"
# promises.md: "A replica keeps its pages while the image that would replace them is lost." It does so only while the uploader lives.
# The bucket loses a new image of a table, and the uploader's machine dies. The follower has every page and serves them. Seconds later it
# takes over, adopts the manifest without its usual check, and can never read the table again. CONTROL=1 loses nothing.
up --cut-interval 1s
BUCKET=$(st "s['store']['dir']")
q "$OLTP" -c "CREATE TABLE t AS SELECT g AS id, md5(g::text) AS v FROM generate_series(1, 100000) g" && tm checkpoint >/dev/null 2>&1 || exit 2
for name in pageserver-1 pageserver-2; do
    curl -s "$(st "n['$name']['metrics_url']")" | grep -q '^tidemark_pageserver_generation 0' && FOLLOWER=$name || UPLOADER=$name
done
PID=$(st "n['$FOLLOWER']['pids'][0]"); sleep 3; kill -STOP "$PID"
timeout 60 "$BIN" checkpoint --compact --dir "$DIR/c" >/dev/null 2>&1 || { kill -CONT "$PID"; exit 2; }
tm node stop "$UPLOADER" >/dev/null 2>&1; rm -r "$DIR/c/nodes/$UPLOADER"
[ -n "${CONTROL:-}" ] || rm "$BUCKET"/lake/tables/*/*/data/*-image.parquet
kill -CONT "$PID"
cold_count() { tm handover >/dev/null 2>&1; q "$OLTP" -c "SELECT count(*) FROM t" 2>&1 | head -1 | cut -c1-220; }
echo "at once, from $FOLLOWER: $(cold_count)"
sleep 12; tm node start "$UPLOADER" >/dev/null 2>&1; sleep 20
got=$(cold_count); [ "$got" = 100000 ] || bad "30 s later, with $FOLLOWER's directory untouched: $got"
exit $FAILED
