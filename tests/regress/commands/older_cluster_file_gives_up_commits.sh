#!/usr/bin/env bash
# Bug: L1
# State: mended
. "$(dirname "$0")/../lib.sh"
# Promised: a commit "is never lost while a majority survives"; restore.md says to "Keep a copy of cluster.toml", and `up` to "put that file back".
# `up` and `restore` look only at the directories that the file names. With a copy from before two replacements, they take three
# intact safekeepers for one. `up` sends the operator to `restore`, which asks only the one that it knows, here one that had lagged.
up
cp "$DIR/c/cluster.toml" "$DIR/kept.toml"
for old in safekeeper-2 safekeeper-3; do tm safekeepers replace $old >/dev/null 2>&1 || exit 2; done
q "$OLTP" -c "CREATE TABLE t (n int)" && tm checkpoint >/dev/null 2>&1 && tm node stop safekeeper-1 2>/dev/null || exit 2
q "$OLTP" -c "INSERT INTO t VALUES (1)" && tm down --now 2>/dev/null || exit 2
cp "$DIR/kept.toml" "$DIR/c/cluster.toml"; echo "Intact:" $(cd "$DIR/c/nodes"; ls -d safekeeper-*)
if ! tm up --detach >/dev/null 2>"$DIR/err"; then tail -n 1 "$DIR/err"; tm restore || exit 2; up; fi
rows=$(q "$OLTP" -c "SELECT count(*) FROM t"); [ "$rows" = 1 ] || bad "$rows of 1 acknowledged rows are there"
exit $FAILED
