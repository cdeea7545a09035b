#!/bin/bash
# Bug: B89
# State: mended
# CI: no
# B89. Going back in place to a backup from before the cluster's last restore is refused. CONTROL=1 leaves that restore out.
. "$(dirname "$0")/../lib.sh"
up --replicas 1 --primaries 1 --query-nodes 0
q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 1000) n" && tm checkpoint >/dev/null && tm down || exit 2
tm backup "$DIR/backup" >/dev/null || exit 2
[ -n "${CONTROL:-}" ] || { rm -r "$DIR/c/nodes"; up; tm down; }
rm -r "$DIR/c/nodes" "$DIR/c/bucket"; cp -a "$DIR/backup" "$DIR/c/bucket"
tm restore || bad "the backup cannot take the bucket's place"
exit "$FAILED"
