#!/usr/bin/env bash
# Bug: L55
# State: mended
# Promised: `restore --from` needs only the backup (P137), and `backup` runs on a schedule beside everything.
# A restore reads the index once and takes no lock. The next backup to that place deletes what it has replaced. The restore then
# calls a whole backup damaged. With --accept-losses, as it advises, it exits 0 and the new cluster cannot read its table.
# A store that stalls for a few seconds stands for a long restore. A backup that waits or refuses would pass.
. "$(dirname "$0")/../lib.sh"
also_stop() { kill -CONT $S3_PID; for it in "$DIR"/copy-*/; do "$BIN" down --now --dir "$it"; done; }
s3; up
# More objects than a copy moves at once.
for i in $(seq 200); do echo "CREATE TABLE filler_$i AS SELECT 1 n;"; done | q "$OLTP" || exit 2
q "$OLTP" -c "CREATE TABLE t AS SELECT g id, 0 n FROM generate_series(1, 20000) g" && tm checkpoint --compact >/dev/null 2>&1 || exit 2
rounds() { for _ in $(seq "$1"); do q "$OLTP" -c "UPDATE t SET n = n + 1 WHERE id = $((RANDOM % 20000 + 1))" && tm checkpoint >/dev/null 2>&1 || exit 2; done; }
copy() { local name=$1; shift
    tm restore --from "$DIR/backup" --into "$DIR/copy-$name" --port $((${PORT:-7400} + 100)) --store "s3://b/$name" "$@" >"$DIR/$name.said" 2>&1
    echo $? >"$DIR/$name.status"; }
begin() { pids=(); echo 100000 >"$S3/bytes-per-second"
    for it in "$@"; do copy $it & pids+=($!); done
    for it in "$@"; do timeout 30 sh -c "until grep -q 'PUT.*${it%% *}/lake/' '$S3/requests'; do sleep 0.02; done" || exit 2; done
    kill -STOP $S3_PID; }
finish() { rm "$S3/bytes-per-second"; kill -CONT $S3_PID; wait "${pids[@]}"; }
rows() { [ "$(cat "$DIR/$1.status")" = 0 ] || { tail -n 1 "$DIR/$1.said"; return; }
    url=$(timeout 30 "$BIN" up --detach --dir "$DIR/copy-$1" 2>/dev/null) || { echo "the new cluster does not come up"; return; }
    timeout 20 psql -XAt "$url" -c "SELECT sum(n) FROM t" 2>&1 || echo "(no answer)"
    "$BIN" down --now --dir "$DIR/copy-$1" 2>/dev/null; }
rounds 50; tm backup "$DIR/backup" >/dev/null 2>&1 || exit 2; rounds 25
begin control; sleep 3; finish
got=$(rows control); echo "control, with no backup meanwhile: $got"; [ "$got" = 50 ] || exit 2
begin plain "advised --accept-losses"; timeout 20 "$BIN" backup "$DIR/backup" --dir "$DIR/c" >/dev/null 2>&1; echo "the next backup exits $?"; finish
tm restore --from "$DIR/backup" --into "$DIR/unused" --dry-run >/dev/null 2>&1 || exit 2
for it in plain advised; do
    got=$(rows $it); [[ $got =~ ^(50|75)$ ]] || bad "$it: restore exited with $(cat "$DIR/$it.status"), and sum(n) should be 50 or 75: $got"
done
exit $FAILED
