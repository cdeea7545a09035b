#!/bin/bash
# Bug: L71
# State: mended
# A copy is made in a prefix of a versioned bucket that an earlier copy had, and that was emptied. Its restores take the hidden log of the
# earlier one for their own. Control: a prefix that was never used.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/versioned.inc"
versioned; up
k() { "$BIN" --dir "$DIR/k" "$@"; }
m() { "$BIN" --dir "$DIR/m" "$@"; }
also_stop() { k down --now; m down --now; }
commit() { q "$OLTP" -c "$1" && tm checkpoint 2>/dev/null; }
P1=$(commit "CREATE TABLE t AS SELECT 1 a") && P2=$(commit "INSERT INTO t VALUES (2)") && P3=$(commit "INSERT INTO t SELECT generate_series(1, 2000)") || exit 2
tm down 2>/dev/null
copy() { k down --now 2>/dev/null; rm -rf "$DIR/k"; boto "remove('$2/')"
    tm restore --to "$1" --into "$DIR/k" --port $((${PORT:-7400} + 100)) --store "s3://lake/$2" >/dev/null 2>&1 && K=$(k up --detach 2>/dev/null) || exit 2; }
to_a_position() { local at; m down --now 2>/dev/null; rm -rf "$DIR/m"
    at=$(q "$K" -c "INSERT INTO t VALUES (3)" -c "SELECT pg_current_wal_lsn()" -c "INSERT INTO t SELECT generate_series(1, 5000)") && k checkpoint >/dev/null 2>&1 || exit 2
    k restore --to "$at" --into "$DIR/m" --port $((${PORT:-7400} + 200)) >/dev/null 2>"$DIR/err"; }
from_the_bucket() { q "$K" -c "INSERT INTO t VALUES (4)" && k down 2>/dev/null || exit 2; rm -r "$DIR/k/nodes"
    k restore >/dev/null 2>"$DIR/err" && k up --detach >/dev/null 2>"$DIR/err" && q "$K" -c "INSERT INTO t VALUES (5)" && k down 2>/dev/null; }

copy "$P2" unused; to_a_position || { cat "$DIR/err"; exit 2; }
copy "$P2" one; from_the_bucket || { cat "$DIR/err"; exit 2; }
copy "$P3" one; from_the_bucket || bad "the bucket is whole, and cannot be restored: $(tail -1 "$DIR/err")"
copy "$P1" two; q "$K" -c "INSERT INTO t SELECT generate_series(1, 1000)" && k down 2>/dev/null || exit 2
copy "$P2" two; to_a_position || bad "restore --to read the other cluster's log: $(tail -1 "$DIR/err")"
exit $FAILED
