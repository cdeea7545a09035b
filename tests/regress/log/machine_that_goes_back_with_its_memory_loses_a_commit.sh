#!/bin/bash
# Bug: L61
# State: mended
# U1 rest. docs/promises.md excepts a machine that is resumed with its memory, "though Tidemark still stops if a node that answers has seen later WAL".
# safekeeper-2 and pageserver-2 are down during a commit. safekeeper-1 then goes back, with an imprint that fits, and the primaries start anew.
# The four nodes that know of the commit are paused during the election, and not waited for. When they answer again, nothing stops.
# Right: wait, and keep the commit. Control: the machine has rebooted.
# CASE=moved (K3, needs root) passes: the safekeeper ran on another machine meanwhile, and is started on its old directory.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
trial() {
    up; q "$OLTP" -c "CREATE TABLE t (note text)" -c "INSERT INTO t VALUES ('a')" && tm checkpoint >/dev/null 2>&1 || exit 2
    local disk=$DIR/c/nodes/safekeeper-1 memory; memory=$(imprint safekeeper-1) || exit 2
    crash pageserver-2 safekeeper-1; cp -a "$disk" "$DIR/disk"; cp "$memory" "$DIR/memory"
    if [ "${CASE:=memory}" = memory ]; then launch safekeeper-1
    else (unshare --mount sh -c 'mount -t tmpfs none /dev/shm && exec "$@"' - "$BIN" safekeeper --config "$DIR/c/config/safekeeper-1.toml" >/dev/null 2>&1 &); fi
    sleep 5; crash safekeeper-2
    ask "INSERT INTO t VALUES ('b')" || exit 2
    sleep 1; witnesses=$(pids safekeeper-3 pageserver-1 gateway-1 query-1)
    crash safekeeper-1 primary-1 primary-2; rm -r "$disk"; mv "$DIR/disk" "$disk"
    [ $CASE = moved ] || cp "$DIR/memory" "$memory"
    [ "$1" = running ] || rm "$memory"
    kill -STOP $witnesses; launch safekeeper-1 safekeeper-2 pageserver-2 primary-1 primary-2; sleep "${PAUSE:-8}"; kill -CONT $witnesses
    ask_within 40 "INSERT INTO t VALUES ('c')"; ask "$NOTES" || echo "no answer"
    sleep 3; { echo "$1: the analytic endpoint: $(timeout 20 psql -XqAt "$OLAP" -c "$NOTES" 2>&1)"; problems; } >&2; finish
}
[ "$(trial rebooted)" = "a b c" ] || exit 2
got=$(trial running) || exit 2
[ "$got" = "a b c" ] || bad "a and b were acknowledged, and then c was sent. The table has: $got"
exit $FAILED
