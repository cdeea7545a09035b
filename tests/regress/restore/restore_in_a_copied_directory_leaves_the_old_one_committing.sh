#!/bin/bash
# Bug: L82
# State: mended
# A cluster of `up` with an outside bucket stops answering. An earlier copy of its whole directory is put on a new machine (here a new
# directory), and `restore` is run. It must refuse without --destroyed, or the old cluster must never go on.
# Control: it refuses with the same copy less its nodes' directories.
. "$(dirname "$0")/../lib.sh"
new() { "$BIN" --dir "$DIR/new" "$@"; }
s3; up --store s3://lake/main --replicas 1 --primaries 1 --query-nodes 0
q "$OLTP" -c "CREATE TABLE t AS SELECT 1 a" && tm down 2>/dev/null && cp -a "$DIR/c" "$DIR/new" || exit 2
up; q "$OLTP" -c "INSERT INTO t VALUES (2)" && tm checkpoint >/dev/null 2>&1 || exit 2
mapfile -t PIDS < <(st "'\n'.join(str(it) for x in n.values() for it in x['pids'])"); kill -STOP "${PIDS[@]}" || exit 2
# A new machine has ports of its own.
perl -pi -e 's/(address = .127\.0\.0\.1:)(\d+)/$1 . ($2 + 100)/e' "$DIR/new/cluster.toml"
mv "$DIR/new/nodes" "$DIR"; new restore --dry-run 2>&1 | grep -q -e --destroyed || exit 2
rm -rf "$DIR/new/nodes"; mv "$DIR/nodes" "$DIR/new"
is_refused_with --destroyed new restore && exit 0
bad "a restore in a copy needs no --destroyed, though all three safekeepers have their disks elsewhere"
# The old machine comes back, and does not reach the store.
kill -STOP "$S3_PID"; kill -CONT "${PIDS[@]}"; sleep 8
! timeout 20 psql -Xq "$OLTP" -c "INSERT INTO t VALUES (4)" || bad "the old cluster acknowledged a commit after that"
kill -CONT "$S3_PID"
exit $FAILED
