#!/bin/bash
# Bug: C30
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# A replica does not rebuild while a lost layer begins within its old catalog's reach, even if it has nothing of that layer and
# no log to make it from. It then never comes up, though a replica with an empty directory serves every row.
# LOST=changes loses the next change layer and its archived log. LOST=images loses one image only, but the replica was down for
# longer than the retention, and no longer has the changes beneath it. CONTROL=1 empties its directory as well.
# Cases: LOST=changes, LOST=images
LOST=${LOST:-changes}; [ $LOST = images ] && RETENTION=2s || RETENTION=1h
up --retention $RETENTION --cut-interval 500ms --lake-grace 1s
BUCKET=$(st "s['store']['dir']")
q "$OLTP" -c "CREATE TABLE old (id int PRIMARY KEY) WITH (autovacuum_enabled = off)" -c "INSERT INTO old SELECT generate_series(1, 20000)" || exit 2
sleep 1; tm checkpoint >/dev/null 2>&1 || exit 2
for name in pageserver-1 pageserver-2; do
    curl -s "$(st "n['$name']['metrics_url']")" | grep -q '^tidemark_pageserver_generation 0' && FOLLOWER=$name || UPLOADER=$name
done
soon() { local end=$((SECONDS + 60)); until "$@"; do [ $SECONDS -lt $end ] || return 1; sleep 0.5; done; }
end_of() { ls "$@" | grep -o 'changes-.*' | cut -d- -f3 | sort | tail -1; }
has_adopted() { [ "$(end_of "$DIR/c/nodes/$FOLLOWER/layers")" = "$(end_of "$BUCKET"/pages/0/*/)" ]; }
soon has_adopted && sleep 1 && tm node stop $FOLLOWER >/dev/null 2>&1 || exit 2
END=$(end_of "$DIR/c/nodes/$FOLLOWER/layers")
tm checkpoint --compact >/dev/null 2>&1 && q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 20000) AS id" || exit 2
for _ in 1 2 3; do
    q "$OLTP" -c "CREATE TABLE s (); DROP TABLE s" -c "SELECT pg_switch_wal()" >/dev/null && tm checkpoint --compact >/dev/null 2>&1 || exit 2
done
is_trimmed() { ! ls "$DIR"/c/nodes/safekeeper-*/wal/*00000002 >/dev/null 2>&1; }
soon is_trimmed && tm node stop $UPLOADER >/dev/null 2>&1 || exit 2
rm -r "$DIR/c/nodes/$UPLOADER" "$BUCKET"/pages/0/*/"$LOST-$END"-* || exit 2
if [ $LOST = images ]; then rm "$DIR/c/nodes/$FOLLOWER"/layers/changes-*; else rm "$BUCKET/log/$END"-*; fi || exit 2
[ -z "${CONTROL:-}" ] || rm -r "$DIR/c/nodes/$FOLLOWER"
for name in $UPLOADER $FOLLOWER; do timeout 20 "$BIN" node start $name --dir "$DIR/c" >/dev/null 2>&1; done
is_up() { [ "$(st "n['$1']['state']")" = up ]; }
soon is_up $UPLOADER && [ "$(q "$OLTP" -c "SELECT count(*) FROM t")" = 20000 ] || exit 2
soon is_up $FOLLOWER || bad "$(problems | grep "^$FOLLOWER")"
exit $FAILED
