#!/bin/bash
# Bug: B189
# State: mended
# CI: no
# The bucket has lost a layer that shard 1's newest pages need, and that shard's disks are gone. `restore` must refuse without --accept-losses.
# It goes on if a pageserver of shard 0 has its directory. Control: none has.
. "$(dirname "$0")/../lib.sh"
up --shards 2
for n in {1..8}; do q "$OLTP" -c "CREATE TABLE t$n (a int PRIMARY KEY)" -c "INSERT INTO t$n SELECT generate_series(1, 100)" || exit 2; done
tm checkpoint >/dev/null 2>&1 && tm down --now 2>/dev/null || exit 2
rm "$DIR"/c/bucket/pages/1/*/changes-* && mv "$DIR/c/nodes" "$DIR/old" && mkdir -m 755 "$DIR/c/nodes" || exit 2
tm restore 2>&1 | grep -q accept-losses || exit 2
mv "$DIR/old/pageserver-1" "$DIR/c/nodes"
is_refused_with --accept-losses tm restore && exit 0
bad "restore ended the epoch without --accept-losses"
timeout 20 "$BIN" --dir "$DIR/c" up --detach >/dev/null && for n in {1..8}; do timeout 3 psql -XAt "$OLTP" -c "SELECT count(*) FROM t$n WHERE a = 1"; done
exit $FAILED
