#!/bin/bash
# Bug: W714
# State: mended
# Promised (docs/branches.md): without `--at`, a branch has every commit so far. If a command is interrupted, run it again.
# What happens: `branch create` is interrupted while its nodes start. Rows are committed, and the same command is run again.
# It succeeds, and the branch lacks them. The control is a branch that was not interrupted.
. "$(dirname "$0")/../lib.sh"
also_stop() { for name in b control; do "$BIN" down --now --dir "$DIR/$name"; done; }
create() { exec "$BIN" branch create "$1" --dir "$DIR/c" --into "$DIR/$1" --port $((${PORT:-7400} + 100)); }
up --query-nodes 0 --set shared_buffers=128MB; q "$OLTP" -c "CREATE TABLE t AS SELECT 1 n" || exit 2
create b >/dev/null 2>&1 & FIRST=$!
until [ -e "$DIR/b/cluster.toml" ]; do kill -0 $FIRST || exit 2; sleep 0.01; done
kill -TERM $FIRST; wait $FIRST && exit 2
q "$OLTP" -c "INSERT INTO t VALUES (2)" || exit 2
"$BIN" up --detach --dir "$DIR/b" && bad "an unfinished branch has been started"
if url=$(create b); then rows=$(q "$url" -c "SELECT count(*) FROM t") || exit 2; else bad "the same command fails"; fi
"$BIN" down --now --dir "$DIR/b" >/dev/null 2>&1
url=$(create control 2>/dev/null) && [ "$(q "$url" -c "SELECT count(*) FROM t")" = 2 ] || exit 2
[ "${rows:-2}" = 2 ] || bad "the branch has $rows of the 2 rows that were committed before the command that made it"
exit $FAILED
