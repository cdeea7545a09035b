#!/bin/bash
# Bug: L55
# State: mended
# `restore --from s3://… --to` is under way when the next backup to that place lets its position expire. It must give that position.
# Control: a later backup does delete it.
. "$(dirname "$0")/../lib.sh"
k() { "$BIN" --dir "$DIR/k" "$@"; }
also_stop() { exec 9<&-; wait "${RESTORE:-}"; k down --now; }
s3; up --replicas 1 --primaries 1 --query-nodes 0 --retention 1s --lake-grace 1s
q "$OLTP" -c "CREATE TABLE t AS SELECT 1 a" && tm checkpoint --compact >/dev/null 2>&1 && AT=$(tm backup s3://lake/b 2>/dev/null) || exit 2
IMAGE=$(find "$S3/objects" -name '*.skeleton'); [ -f "$IMAGE" ] || exit 2
is_named() { grep -qF "${IMAGE##*%2F}\":" "$S3"/objects/*backup.json; }
# The restore waits for the lock on its directory, once it has found its position.
mkdir -m 755 "$DIR/k"; exec 9<"$DIR/k"; flock 9
"$BIN" --dir "$DIR/k" restore --from s3://lake/b --to "$AT" --port $((${PORT:-7400} + 100)) >/dev/null 9</dev/null & RESTORE=$!
until [ -n "$(find /proc/$RESTORE/fd -lname "$DIR/k" ! -name 9 2>/dev/null)" ]; do kill -0 $RESTORE && sleep 0.1 || exit 2; done
q "$OLTP" -c "UPDATE t SET a = 2" || exit 2
while is_named; do tm checkpoint --compact >/dev/null 2>&1 && tm backup s3://lake/b >/dev/null 2>&1 || exit 2; done
flock -u 9; exec 9<&-
wait $RESTORE || { bad "the restore has failed"; exit 1; }
[ "$(q "$(k up --detach 2>/dev/null)" -c "TABLE t")" = 1 ] || bad "the copy does not have the row of its position"
tm backup s3://lake/b >/dev/null 2>&1 || exit 2
[ ! -e "$IMAGE" ] || bad "what was kept for the restore is never deleted"
exit $FAILED
