#!/bin/bash
# Bug: B20
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# Cases: CASE=down, CASE=calm
# The status's "In the store" (`archived_lsn`) is what an operator takes for safe from the loss of all disks. It is the greatest of the shards'
# positions, while only shard 0 archives log. CASE=down: with shard 0 down it follows commits that are not in the bucket. CASE=calm: all is up,
# and shard 0 has had a restart. Right: `restore --to` reaches every position that the status has shown. SHARDS=1 CASE=calm is the control.
up --shards "${SHARDS:-2}"
q "$OLTP" -c "CREATE TABLE t (id int)" && tm checkpoint >/dev/null 2>&1 || exit 2
FIRST=$(st "' '.join(k for k, x in n.items() if x['role'] == 'pageserver' and x['shard'] == 0)")
look() { local at; q "$OLTP" -c "INSERT INTO t VALUES (1)" || exit 2; at=$(st "s['archived_lsn']"); looks=$((looks + 1))
    timeout 30 "$BIN" restore --to "$at" --into "$DIR/new" --dry-run --dir "$DIR/c" >"$DIR/out" 2>&1 && return
    grep -q "does not reach" "$DIR/out" || { cat "$DIR/out"; exit 2; }
    refused=$((refused + 1)); last="the status shows $at, and restore says: $(tail -n 1 "$DIR/out")"; }
phase() { looks=0; refused=0; local end=$((SECONDS + $2)); while [ $SECONDS -lt $end ] && [ $refused -lt 5 ]; do look; sleep 0.5; done
    echo "$1: $refused of $looks positions that the status showed were not in the bucket"; [ $refused = 0 ] || bad "$last"; }
if [ "${CASE:=down}" = down ]; then for name in $FIRST; do tm node stop $name >/dev/null 2>&1; done; phase "with shard 0 down" 90
else q "$OLTP" -c "INSERT INTO t VALUES (0)"; sleep 8
    for name in $FIRST; do tm node stop $name >/dev/null 2>&1; tm node start $name >/dev/null 2>&1 || exit 2; done; phase "with every node up" 90; fi
tm status | grep -E '^(Committed|In the store)'
exit $FAILED
