#!/bin/bash
# Bug: B189
# State: mended
# CI: no
# The bucket has lost a layer that the newest pages need, and all disks are gone. `restore` must refuse without --accept-losses.
# It goes on if a pageserver has been started on an empty directory meanwhile. Control: none has.
. "$(dirname "$0")/../lib.sh"
up --shards 2 --replicas 1
for n in {1..8}; do q "$OLTP" -c "CREATE TABLE t$n (a int PRIMARY KEY)" -c "INSERT INTO t$n SELECT generate_series(1, 100)" || exit 2; done
tm checkpoint >/dev/null 2>&1 && tm down --now 2>/dev/null || exit 2
rm -r "$DIR"/c/bucket/pages/1/*/changes-* "$DIR/c/nodes" || exit 2
tm restore 2>&1 | grep -q accept-losses || exit 2
tm node start pageserver-2 2>/dev/null || exit 2
for _ in {1..100}; do [ -d "$DIR/c/nodes/pageserver-2/layers" ] && break; sleep 0.1; done
is_refused_with --accept-losses tm restore && exit 0
bad "restore ended the epoch without --accept-losses"
exit $FAILED
