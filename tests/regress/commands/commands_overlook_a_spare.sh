#!/bin/bash
# Bug: B750
# State: mended
# Promised: a spare replaces a pageserver that stays away, and one replica of a shard is enough.
# What happens: once spares are a shard's only replicas, both endpoints serve, but "checkpoint", "backup" and "verify" give up after 15 s
# with "no other node can do its part", and "reshard" at once. Here a slow store makes them last that long, as size would.
# The control: the same backup while one of the first two pageservers is left.
. "$(dirname "$0")/../lib.sh"
# shellcheck source=../lib/machines.bash
. "$HERE/lib/machines.bash"
start() { local it; for it; do setsid "$BIN" "${it%-*}" --config "$DIR/m${it#*@}/${it%@*}.toml" >>"$DIR/$it.log" 2>&1 & PID[$it]=$!; done; }
TOP=$'replace_after = "10s"\nspares = {"127.0.0.8" = ["pageserver-101"], "127.0.0.9" = ["pageserver-102"]}'
found 2:gateway-1,primary-1,query-1,store-1 3:safekeeper-1 4:safekeeper-2 5:safekeeper-3 6:pageserver-1 7:pageserver-2
q "$OLTP" -c "CREATE TABLE t (x int)" || exit 2

lose() { SIGNAL=-KILL stop "$1"
    for _ in {1..60}; do [ "$(st "n.get('$2', {}).get('state')")" = up ] && return; sleep 1; done; exit 2; }
backs_up() { local began=$SECONDS code
    q "$OLTP" -c "INSERT INTO t SELECT generate_series(1, 1000)" && q "$OLAP" -c "SELECT count(*) FROM t" >/dev/null || exit 2
    tm store-faults --latency 4s..5s >/dev/null 2>&1 || exit 2
    { sleep 25; tm store-faults --clear; } >/dev/null 2>&1 &
    within 100 backup "$DIR/backup" >"$DIR/out" 2>&1; code=$?
    echo "after $((SECONDS - began)) s: $(tail -n 1 "$DIR/out")"; wait $!; return $code; }

lose pageserver-1@6 pageserver-101; backs_up || exit 2
lose pageserver-2@7 pageserver-102; backs_up || bad "no backup, though two spares serve the shard"
within 60 reshard 1 >"$DIR/out" 2>&1 || bad "reshard: $(tail -n 1 "$DIR/out")"
exit $FAILED
