#!/bin/bash
# Bug: B226
# State: mended
# CI: no
# Promised: interrupting any command and running it again is safe, and a copy that is interrupted starts over (docs/runbook.md, docs/restore.md).
# One that is interrupted once it has written cluster.toml cannot be run again. It passes if that works, or `up` gives the rows. The control is not interrupted.
. "$(dirname "$0")/../lib.sh"
up; q "$OLTP" -c "CREATE TABLE t AS SELECT 7" && tm backup "$DIR/b" && tm down --now || exit 2
has_rows() { tm up --detach >/dev/null && [ "$(q "$(st "s['oltp_url']")" -c "TABLE t")" = 7 ]; }
rm -r "$DIR/c"; tm restore --from "$DIR/b" && has_rows && tm down --now || exit 2
for _ in 1 2 3; do
    rm -r "$DIR/c"; "$BIN" restore --from "$DIR/b" --dir "$DIR/c" & copy=$!
    until [ -e "$DIR/c/cluster.toml" ]; do kill -0 $copy || exit 2; done; kill $copy; wait $copy && exit 2
    tm restore --from "$DIR/b"; has_rows || bad "after cluster.toml, neither the restore nor up works"; tm down --now
done
exit $FAILED
