#!/bin/bash
# Bug: L65
# State: mended
# L1 rest. docs/restore.md: "If one safekeeper is left, its WAL is copied to the bucket first, so little or nothing is lost."
# Under eight writers all nodes are killed, and two safekeepers' disks are lost. The third has acknowledged commits in its log, of the
# last term, that it had not yet been told were committed. `restore` gives those up. Right: every acknowledged row in its log is kept.
# Control: the writers stop a second earlier.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
trial() {
    up; q "$OLTP" -c "CREATE TABLE t (note text)" && tm checkpoint >/dev/null 2>&1 || exit 2
    local all writers=; all=$(st "*n['safekeeper-1']['pids'], *[p for x in n.values() for p in x['pids']]")
    for w in {1..8}; do seq ${w}00000 ${w}99999 | sed "s/.*/INSERT INTO t VALUES ('row-&-mark') RETURNING note;/" >"$DIR/sql.$w"
        psql -XqAt -v ON_ERROR_STOP=1 "$OLTP" -f "$DIR/sql.$w" >"$DIR/acknowledged.$w" 2>/dev/null & writers+=" $!"; done
    sleep 3; [ "$1" = busy ] || { kill $writers; sleep 1; }
    kill -9 $all 2>/dev/null; wait $writers 2>/dev/null; tm down --now 2>/dev/null
    comm -12 <(sort "$DIR"/acknowledged.*) <(grep -aho 'row-[0-9]*-mark' "$DIR"/c/nodes/safekeeper-1/wal/* | sort -u) >"$DIR/survived"
    rm -r "$DIR"/c/nodes/safekeeper-[23]; tm restore >&2 || exit 2; up
    echo "acknowledged $(cat "$DIR"/acknowledged.* | wc -l), on the survivor $(wc -l <"$DIR/survived")" >&2
    [ -s "$DIR/survived" ] || exit 2
    comm -23 "$DIR/survived" <(q "$OLTP" -c "SELECT note FROM t" | sort) | wc -l; finish
}
[ "$(trial idle)" = 0 ] || exit 2
for _ in 1 2 3; do
    lost=$(trial busy) || exit 2
    [ "$lost" = 0 ] || { bad "$lost acknowledged rows were in the survivor's log, and are lost"; break; }
done
exit $FAILED
