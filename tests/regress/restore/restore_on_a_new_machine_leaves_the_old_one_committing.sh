#!/bin/bash
# Bug: L74
# State: mended
# A cluster of `up` with an outside bucket stops answering. As restore.md says, cluster.toml is put on a new machine (here a new directory),
# and `restore` is run. It must refuse without --destroyed, or the old cluster must never go on. Control: `restore --config` refuses.
. "$(dirname "$0")/../lib.sh"
s3; up --store s3://lake/main
q "$OLTP" -c "CREATE TABLE t AS SELECT 1 a" && tm checkpoint >/dev/null 2>&1 && q "$OLTP" -c "INSERT INTO t VALUES (2)" || exit 2
mapfile -t PIDS < <(st "'\n'.join(str(it) for x in n.values() for it in x['pids'])"); kill -STOP "${PIDS[@]}" || exit 2
"$BIN" --dir "$DIR/none" restore --config "$DIR"/c/*/safekeeper-1.toml 2>&1 | grep -q -e --destroyed || exit 2
mkdir "$DIR/new"; cp "$DIR/c/cluster.toml" "$DIR/new"
is_refused_with --destroyed "$BIN" --dir "$DIR/new" restore && exit 0
# The old machine comes back, and does not reach the store.
kill -STOP "$S3_PID"; kill -CONT "${PIDS[@]}"; sleep 8
! timeout 20 psql -Xq "$OLTP" -c "INSERT INTO t VALUES (3)" || bad "the old cluster acknowledged a commit after a restore without --destroyed"
kill -CONT "$S3_PID"
exit $FAILED
