#!/bin/bash
# Bug: L46
# State: mended
# L46. As restore_takes_a_copy_for_the_cluster, but the copy in ./.tidemark is from two restores ago. The restore goes on without --destroyed, and L31 is back. CONTROL=1: no copy is there.
. "$(dirname "$0")/../lib.sh"
mkdir "$DIR/admin"; here() { (cd "$DIR/admin" && "$BIN" "$@"); }
up --replicas 1 --primaries 1
q "$OLTP" -c "CREATE TABLE t AS SELECT 1 n" && tm backup "$DIR/backup" >/dev/null 2>&1 || exit 2
[ -n "${CONTROL:-}" ] || here restore --from "$DIR/backup" --port $((${PORT:-7400} + 100)) >/dev/null 2>&1 || exit 2
for _ in 1 2; do tm down 2>/dev/null && rm -r "$DIR/c/nodes" || exit 2; up; done   # two clean restores since the copy was made
q "$OLTP" -c "INSERT INTO t VALUES (2)" && { tm down --now && tm node start store-1; } >/dev/null 2>&1 || exit 2
if here restore --config "$(find "$DIR/c" -name gateway-1.toml)"; then
    bad "the restore went on, though all safekeepers are silent and have their disks"
    tm down --now >/dev/null 2>&1; sed -i '/^epoch = /d; /^id = /a epoch = 3' "$DIR/c/cluster.toml"
    for n in store-1 safekeeper-{1,2,3} pageserver-1 primary-1 gateway-1; do tm node start $n 2>/dev/null; done; sleep 5
fi
up; [ "$(q "$OLTP" -c "SELECT count(*) FROM t")" = 2 ] || bad "an acknowledged commit is lost"
exit "$FAILED"
