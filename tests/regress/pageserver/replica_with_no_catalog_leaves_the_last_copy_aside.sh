#!/bin/bash
# Bug: L5
# State: mended
# "An acknowledged commit is never lost". The bucket loses its change layers, the uploader its disk, and the follower both copies of its catalog.
# What the follower had of its own is only set aside. The archived log is whole. Right: the rows are read.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
up --memory-table 1MB; tm checkpoint >/dev/null 2>&1 && tm store-faults --stall >/dev/null 2>&1 || exit 2
q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 100000) AS n" || exit 2
for _ in {1..300}; do [ "$(find "$DIR/c/nodes/pageserver-2/layers" -name 'changes-*' | wc -l)" -gt 2 ] && break; sleep 0.1; done
crash pageserver-2; tm store-faults --clear >/dev/null 2>&1 && tm checkpoint >/dev/null 2>&1 || exit 2
crash pageserver-1 primary-1 primary-2
rm -r "$DIR/c/nodes/pageserver-1" "$DIR"/c/bucket/pages/0/*/changes-* && truncate -s 9 "$DIR"/c/nodes/pageserver-2/catalog{,.spare} || exit 2
start pageserver-2 primary-1 primary-2
[ "$(ask_within 45 "SELECT count(*) FROM t")" = 100000 ] || bad "no answer in 45 s: $(problems)"
exit $FAILED
