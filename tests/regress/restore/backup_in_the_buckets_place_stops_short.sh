#!/bin/bash
# Bug: L81
# State: mended
# Promised: a backup holds every commit from before it, and `restore` refuses if an object is gone, unless --accept-losses (P138, P142).
# Happens: a stopped cluster's backup has lost its last run of log. `restore --from` refuses it. But put in the bucket's place by the
# manual's recipe it is restored with exit 0, short of the position in its backup.json. Control: the whole backup.
. "$(dirname "$0")/../lib.sh"
up; q "$OLTP" -c "CREATE TABLE t AS SELECT 1 n" && tm checkpoint >/dev/null 2>&1 || exit 2
q "$OLTP" -c "INSERT INTO t SELECT generate_series(2, 100)" && tm down 2>/dev/null || exit 2
at=$(tm backup "$DIR/backup" 2>/dev/null) && cp "$DIR/c/cluster.toml" "$DIR/kept.toml" || exit 2
recipe() { tm down --now 2>/dev/null && rm -r "$DIR"/c/{bucket,nodes} && cp "$DIR/kept.toml" "$DIR/c/cluster.toml" &&
    cp -a "$DIR/backup" "$DIR/c/bucket" || exit 2; tm restore >/dev/null 2>"$DIR/said" && up; }
recipe && [ "$(q "$OLTP" -c "SELECT count(*) FROM t")" = 100 ] || exit 2
runs=("$DIR"/backup/log/*); rm "${runs[-1]}"
tm restore --from "$DIR/backup" --into "$DIR/unused" --dry-run >/dev/null 2>&1 && exit 2
recipe || { cat "$DIR/said"; grep -q -e --accept-losses "$DIR/said" && exit 0; exit 2; }
got=$(q "$OLTP" -c "SELECT count(*) FROM t") || exit 2
[ "$got" = 100 ] || bad "the backup reaches $at, and the cluster has $got of its 100 rows: $(cat "$DIR/said")"
exit $FAILED
