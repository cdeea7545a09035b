#!/bin/bash
# Bug: L55
# State: mended
# docs/restore.md, of `restore --to`: "The old cluster is only read, and may be running."
# The copy lists its objects once, and holds only its position. The running cluster merges merged layers again and
# deletes them, whatever is held. So a copy that takes long fails with "merged-... is missing or damaged", in a bucket
# that is whole. With --accept-losses, as that error advises, it exits 0, and the new cluster cannot read its tables.
# A destination that stalls for a few seconds stands for a long copy, checkpoints for the rounds that come every 10 s,
# and --compact for the sweep that comes every 90 minutes.
. "$(dirname "$0")/../lib.sh"
also_stop() { kill -CONT $S3_PID; for it in "$DIR"/copy-*/; do "$BIN" down --now --dir "$it"; done; }
s3; up
# More objects than a copy moves at once.
for i in $(seq 200); do echo "CREATE TABLE filler_$i AS SELECT 1 n;"; done | q "$OLTP" || exit 2
q "$OLTP" -c "CREATE TABLE t AS SELECT g id, 0 n FROM generate_series(1, 20000) g" && tm checkpoint --compact >/dev/null 2>&1 || exit 2
rounds() { for _ in $(seq "$1"); do
    q "$OLTP" -c "UPDATE t SET n = n + 1 WHERE id = $((RANDOM % 20000 + 1))" && at=$(tm checkpoint 2>/dev/null) || exit 2; done; }
copy() { local name=$1; shift
    "$BIN" restore --dir "$DIR/c" --to "$at" --into "$DIR/copy-$name" --port $((${PORT:-7400} + 100)) --store "s3://b/$name" "$@" >"$DIR/$name.said" 2>&1
    echo $? >"$DIR/$name.status"; }
begin() { want=$(q "$OLTP" -c "SELECT sum(n) FROM t"); pids=(); echo 100000 >"$S3/bytes-per-second"
    for it in "$@"; do copy $it & pids+=($!); done
    timeout 30 sh -c "until grep -q 'PUT.*$1/lake/' '$S3/requests'; do sleep 0.02; done" || exit 2
    sleep 0.3; kill -STOP $S3_PID; }
finish() { tm checkpoint --compact >/dev/null 2>&1 || exit 2; rm "$S3/bytes-per-second"; kill -CONT $S3_PID; wait "${pids[@]}"; }
rows() { [ "$(cat "$DIR/$1.status")" = 0 ] || { tail -n 1 "$DIR/$1.said"; return; }
    url=$(timeout 30 "$BIN" up --detach --dir "$DIR/copy-$1" 2>/dev/null) || { echo "the new cluster does not come up"; return; }
    timeout 20 psql -XAt "$url" -c "SELECT sum(n) FROM t" 2>&1 || echo "(no answer)"
    "$BIN" down --now --dir "$DIR/copy-$1" 2>/dev/null; }

rounds 30
begin control; rounds 4; finish
got=$(rows control); echo "control, with no second merge meanwhile: $got"; [ "$got" = "$want" ] || exit 2

rounds 20
begin plain "advised --accept-losses"; rounds 20; finish
tm verify 2>&1 | tail -n 1 | grep agree || exit 2
for it in plain advised; do
    got=$(rows $it); [ "$got" = "$want" ] || bad "$it: restore exited with $(cat "$DIR/$it.status"), and sum(n) should be $want: $got"
done
exit $FAILED
