#!/bin/bash
# Bug: B208
# State: mended
# CI: no
# Promised: `backup` and `restore --to` take a cluster that `down` has stopped, and only read it (P135, P143).
# Happens: the first of two such commands starts the local store, and ends it when it is done, under the other, which fails.
# Control: the same two on a running cluster.
. "$(dirname "$0")/../lib.sh"
up; q "$OLTP" -c "CREATE TABLE t AS SELECT 1" && tm checkpoint >/dev/null 2>&1 && tm down 2>/dev/null || exit 2
up --store-latency 200ms
# Starts a backup, and pauses it once it copies, as if it had much to copy. Sets IT.
slow() { "$BIN" backup "$DIR/$1" --dir "$DIR/c" >"$DIR/$1.log" 2>&1 & IT=$!
    until grep -qs Copying "$DIR/$1.log"; do kill -0 $IT || exit 2; sleep 0.01; done; kill -STOP $IT || exit 2; }
both() { local first; slow "$1-1"; first=$IT; slow "$1-2"
    kill -CONT $first; wait $first || { kill -KILL $IT; exit 2; }; kill -CONT $IT; wait $IT; }
both running && tm down 2>/dev/null || exit 2
both stopped || bad "the second backup failed: $(tail -n 1 "$DIR/stopped-2.log" | cut -c-400)"
exit $FAILED
