#!/bin/bash
# Bug: L72
# State: mended
# Two of three safekeepers have been moved elsewhere by `safekeepers replace --with`. After a `down`, the third loses its disk, and the other nodes are
# started without it. `backup` and `up` trust the note of that `down`: one omits the commits since, and the other gives them up unasked.
# Control: the same with all three in the cluster's directory.
. "$(dirname "$0")/../lib.sh"
PIDS=()
also_stop() { kill -KILL "${PIDS[@]}"; }
move() { local name=safekeeper-$(($1 + 3)) port=$((${PORT:-7400} + 70 + 2 * $1)); mkdir "$DIR/$name"
    sed -e "0,/^name = .*/s,,name = '$name'," -e "0,/^dir = .*/s,,dir = '$DIR/$name'," "$DIR"/c/*/safekeeper-3.toml >"$DIR/$name.toml"
    printf '%s\n' '[[cluster.members]]' "name = '$name'" "role = 'safekeeper'" "address = '127.0.0.1:$port'" "admin_address = '127.0.0.1:$((port + 1))'" >>"$DIR/$name.toml"
    "$BIN" safekeeper --config "$DIR/$name.toml" >"$DIR/$name.log" 2>&1 & PIDS+=($!); disown
    for _ in {1..100}; do (: <"/dev/tcp/127.0.0.1/$port") 2>/dev/null && break; sleep 0.1; done
    tm safekeepers replace "safekeeper-$1" --with "$name=127.0.0.1:$port" >/dev/null 2>&1 || exit 2; }
run() {
    q "$OLTP" -c "CREATE TABLE t AS SELECT 1 a" && tm checkpoint >/dev/null 2>&1 && tm down 2>/dev/null || exit 2
    rm -r "$DIR/c/nodes/safekeeper-3"
    for it in store-1 "$@" pageserver-{1,2} primary-{1,2} gateway-1 query-1; do tm node start "$it" 2>/dev/null || exit 2; done
    # The election waits a while for the third.
    for _ in {1..30}; do q "$OLTP" -c "" 2>/dev/null && break; done
    q "$OLTP" -c "INSERT INTO t SELECT generate_series(2, 100)" || exit 2
    local end reach; end=$(q "$OLTP" -c "SELECT pg_current_wal_lsn()") && rm -rf "$DIR/backup" && reach=$(tm backup "$DIR/backup" 2>/dev/null) || exit 2
    [ "$(q "$OLTP" -c "SELECT '$reach'::pg_lsn >= '$end'")" = t ] || bad "the backup ends at $reach, before the commit at $end"
    tm up --detach >/dev/null
    ROWS=$(q "$OLTP" -c "SELECT count(*) FROM t"); echo "$ROWS rows"; }
up; run safekeeper-1 safekeeper-2; [ "$ROWS$FAILED" = 1000 ] || exit 2
tm down --now 2>/dev/null; rm -r "$DIR/c"
up; move 1; move 2; run; [ "$ROWS" = 100 ] || { bad "after \"up\", ${ROWS:-no} rows of 100 are there"; tm safekeepers list; }
exit $FAILED
