#!/bin/bash
# Bug: L54
# State: mended
# K2. repair/README.md: an image that no replica has comes back from "the layers beneath it, while its position is after the oldest".
# Small relations, the catalogs among them, share an image. After `reshard` that is no longer made again, although all its layers are there,
# and the new shard has a whole copy of the object. Right: every row is read. Controls: no split, and no loss.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
SUM="SET enable_seqscan = off; SELECT 0 $(printf '+ (SELECT count(*) FROM t%d WHERE id > 0)' {1..8})"
# trial SHARDS WHAT_BEFALLS_THE_IMAGE
trial() {
    up; tm checkpoint --compact >/dev/null 2>&1 || exit 2
    find "$DIR/c/bucket/pages" -name 'images-*' -printf '%f\n' >"$DIR/before"
    for i in {1..8}; do echo "CREATE TABLE t$i (id int PRIMARY KEY); INSERT INTO t$i SELECT generate_series(1, 1000);"; done | q "$OLTP" || exit 2
    tm checkpoint --compact >/dev/null 2>&1 && tm reshard "$1" >/dev/null 2>&1 || exit 2
    # The first shard's replicas have it no more, as after an eviction.
    crash pageserver-1 pageserver-2 primary-1 primary-2; rm -r "$DIR"/c/nodes/pageserver-[12]
    "$2" "$(find "$DIR/c/bucket/pages/0" -name 'images-*' | grep -vFf "$DIR/before" | xargs ls -S | sed -n 1p)" || exit 2
    start pageserver-1 pageserver-2 primary-1 primary-2
    ask_within 45 "$SUM" || problems; finish
}
[ "$(trial 1 rm)" = 8000 ] && [ "$(trial 2 true)" = 8000 ] || exit 2
got=$(trial 2 rm) || exit 2
[ "$got" = 8000 ] || bad "after a split, no answer in 45 s: $got"
exit $FAILED
