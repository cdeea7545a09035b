#!/bin/bash
# Bug: L5
# State: open
# "An acknowledged commit is never lost". A follower is down for longer than the retention, in which a table is imaged and does not change.
# The bucket loses the image's skeleton, and the uploader its disk. The follower's own files have every page. Right: the rows are read.
# With LOST=image.parquet the image's rows are lost instead, and they are.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
BUCKET=$DIR/c/bucket; FOLLOWER=$DIR/c/nodes/pageserver-2
up --cut-interval 1h --query-nodes 0 --primaries 1
q "$OLTP" -c "CREATE TABLE t WITH (autovacuum_enabled = off) AS SELECT n, md5(n::text) FROM generate_series(1, 40000) n" && tm checkpoint >/dev/null 2>&1 || exit 2
end_in() { find "$1" -name 'changes-*' -printf '%f\n' | cut -d- -f3 | sort | tail -1; }
SECONDS=0; until [ "$(st "len({x['archived'] for x in n.values() if x['role'] == 'pageserver'})")" = 1 ]; do [ $SECONDS -lt 30 ] && sleep 0.3 || exit 2; done
crash pageserver-2; mv "$FOLLOWER" "$DIR/away"; REACH=$(end_in "$DIR/away")
# The image is made at the newest cut. At one that the follower has reached, it would make the same image again.
q "$OLTP" -c "CREATE TABLE s (); DROP TABLE s" && tm checkpoint >/dev/null 2>&1 || exit 2
tm down 2>/dev/null && up --retention 2s --lake-grace 1s --cut-interval 500ms || exit 2
first_run() { { find "$BUCKET" -name '*.zst' -printf '%f\n'; echo Z; } 2>/dev/null | sort | head -1; }
SECONDS=0; until [[ $(first_run) > $REACH- ]] && [ -z "$(find "$DIR"/c/nodes/safekeeper-* -name '*00000002')" ]; do
    [ $SECONDS -lt 90 ] && q "$OLTP" -c "CREATE TABLE s (); DROP TABLE s; SELECT pg_switch_wal()" >/dev/null && tm checkpoint --compact >/dev/null 2>&1 || exit 2
done
IMAGED_AT=$(find "$BUCKET/lake" -name '*.skeleton' -printf '%f\n' | cut -d- -f1 | sort | head -1)
(( 16#${IMAGED_AT:-0} > 16#$REACH )) || { echo "the image is at ${IMAGED_AT:-no position}, and the follower at $REACH"; exit 2; }
crash pageserver-1 pageserver-2 primary-1; rm -r "$DIR"/c/nodes/{pageserver,primary}-*; mv "$DIR/away" "$FOLLOWER"
find "$BUCKET/lake" -name "*${LOST:-.skeleton}" -print -delete | grep -q . || exit 2
start pageserver-2 primary-1
[ "$(ask_within 15 "SELECT count(*) FROM t")" = 40000 ] || bad "no answer in 15 s, and $(ls "$FOLLOWER/aside" | wc -l) files are aside: $(problems)"
exit $FAILED
