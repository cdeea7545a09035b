#!/bin/bash
# Bug: L74
# State: mended
# A cluster of `up` with an outside bucket has crashed, and keeps its disks. Nothing in another directory shows that those are lost:
# not a copy of its files, nor empty safekeepers on its ports. Nor do its own old disks, once it has been restored elsewhere.
# Control: in its own directory, empty disks do.
. "$(dirname "$0")/../lib.sh"
new() { "$BIN" --dir "$DIR/new" "$@"; }
also_stop() { new down --now; }
asks() { "$@" --dry-run 2>&1 | grep -q -e --destroyed; }
s3; up --store s3://lake/main --replicas 1 --primaries 1 --query-nodes 0
q "$OLTP" -c "CREATE TABLE t AS SELECT 1 a" && tm checkpoint >/dev/null 2>&1 && tm down --now 2>/dev/null || exit 2
mv "$DIR/c/nodes" "$DIR"; tm restore --dry-run >/dev/null && cp -a "$DIR/c" "$DIR/new" || exit 2
rm -r "$DIR/c/nodes"; mv "$DIR/nodes" "$DIR/c"
asks new restore || bad "a copy of the directory passes for the cluster's own"
for n in 1 2 3; do new node start safekeeper-$n 2>/dev/null || exit 2; done
asks new restore || bad "empty safekeepers in another directory pass for the old ones"
new restore --destroyed safekeeper-1,safekeeper-2,safekeeper-3 >/dev/null && new up --detach >/dev/null || exit 2
q "$OLTP" -c "INSERT INTO t VALUES (2)" && new down --now || exit 2
asks tm restore || bad "the old directory gives up the commits of the cluster that has taken its place"
exit $FAILED
