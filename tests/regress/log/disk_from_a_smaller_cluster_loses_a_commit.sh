#!/bin/bash
# Bug: L63
# State: mended
# K3. "With any minority of the safekeepers' disks rolled back, no commit is lost"; docs/promises.md excepts this case.
# A cluster grows from one safekeeper to three. The first then reboots on a disk from before that, while the store stalls and the
# nodes that know better are paused. It elects a primary alone. Right: wait, and keep the commit. Control: the store answers.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
trial() {
    up --safekeepers 1; q "$OLTP" -c "CREATE TABLE t (note text)" -c "INSERT INTO t VALUES ('a')" && tm checkpoint >/dev/null 2>&1 || exit 2
    local disk=$DIR/c/nodes/safekeeper-1 memory; memory=$(imprint safekeeper-1) || exit 2
    crash pageserver-1 pageserver-2 query-1; cp -a "$disk" "$DIR/disk"
    timeout 60 "$BIN" safekeepers resize 3 --dir "$DIR/c" >&2 && ask "INSERT INTO t VALUES ('b')" || exit 2
    others=$(pids safekeeper-2 safekeeper-3); kill -STOP $others
    crash safekeeper-1 primary-1 primary-2 gateway-1; rm -r "$disk" "$memory"; mv "$DIR/disk" "$disk"
    launch pageserver-1 pageserver-2; sleep 4; tm store-faults "$1" >/dev/null 2>&1
    launch safekeeper-1 primary-1 primary-2 gateway-1
    early=$(ask_within 30 "INSERT INTO t VALUES ('c'); $NOTES")
    kill -CONT $others; tm store-faults --clear >/dev/null 2>&1; sleep 5; late=$(ask_within 30 "$NOTES")
    { echo "$1: at first [$early], and with every node back [$late]"; problems; } >&2
    echo "${early:-$late}"; finish
}
[[ $(trial --clear) = "a b"* ]] || exit 2
got=$(trial --stall) || exit 2
[[ $got = "a b"* ]] || bad "a and b were acknowledged, and then c was sent. The table has: $got"
exit $FAILED
