#!/bin/bash
# Bug: L2
# State: mended
. "$(dirname "$0")/../lib.sh"
# "Only one primary's history exists", and a node with an old disk catches up before it votes or answers. The machines come back
# from one snapshot, while the bucket (which is elsewhere) holds later commits, as log, layers and a cut. Nobody asks it. The
# cluster starts, says that all is well, loses those commits, and writes a second history at the same positions. Both
# endpoints then mix the two, for good. Right: keep the bucket's commits, or refuse to start. CONTROL=1 takes the snapshot last.
rows() { timeout 60 psql -XqAt "$1" -c "SELECT string_agg(note || '=' || n, ' ' ORDER BY note) FROM (SELECT note, count(*) n FROM t GROUP BY 1) x" 2>&1; }
add() { for i in $(seq "$2" "$3"); do echo "INSERT INTO t SELECT g, '$1' FROM generate_series(${i}000, ${i}099) g;"; done | q "$OLTP"; }
snapshot() { rm -rf "$DIR/snapshot"; cp -a --sparse=always "$DIR/c/nodes" "$DIR/snapshot" || exit 2; }
up
q "$OLTP" -c "CREATE TABLE t (id int PRIMARY KEY, note text)" && add before 1 1 && tm checkpoint >/dev/null 2>&1 || exit 2
tm down >/dev/null 2>&1; snapshot
up
add first 11 30 && tm checkpoint >/dev/null 2>&1 || exit 2
saved=$(rows "$OLTP"); echo "acknowledged, and in the bucket: $saved"
tm down >/dev/null 2>&1; [ -n "${CONTROL:-}" ] && snapshot
rm -rf "$DIR/c/nodes"; mv "$DIR/snapshot" "$DIR/c/nodes"

is_refused_with "rolled back" timeout 90 "$BIN" up --detach --dir "$DIR/c" && exit 0
echo "started on the old disks; status says: $(tm status | tail -n 1)"
now=$(rows "$OLTP"); echo "row store: $now"
[ "$now" = "$saved" ] || bad "commits that the bucket holds are lost"
# The pause lets the pageservers write a layer that ends before the bucket's log does. The handover empties the primary's cache.
add second 60 64; sleep 40; add second 65 99; sleep 5
timeout 60 "$BIN" checkpoint --dir "$DIR/c" >/dev/null 2>&1; timeout 60 "$BIN" handover --dir "$DIR/c" >/dev/null 2>&1
oltp=$(rows "$OLTP"); olap=$(rows "$OLAP")
echo "after 4000 more rows, row store: $oltp"; echo "                  columnar view: $olap"; echo "status says: $(tm status | tail -n 1)"
[ "$oltp" = "$now second=4000" ] || bad "rows that were acknowledged after the restart have been replaced by the other history's"
[ "$oltp" = "$olap" ] || [[ $olap == ERROR* ]] || bad "the columnar view differs from the row store"
exit $FAILED
