#!/bin/bash
# Bug: C59
# State: mended
# CI: no
# restore.md: "keep a copy of cluster.toml". The machine is lost, and the copy is from before a `reshard`. `tidemark restore && tidemark up`
# must bring the database back. Control: a copy from after it.
. "$(dirname "$0")/../lib.sh"
up; q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 100) a" || exit 2
cp "$DIR/c/cluster.toml" "$DIR/before"; tm reshard 2 >/dev/null 2>&1 || exit 2; cp "$DIR/c/cluster.toml" "$DIR/after"
tm checkpoint >/dev/null 2>&1 && tm down --now 2>/dev/null && mv "$DIR/c/bucket" "$DIR" || exit 2
go_on() { tm down --now 2>/dev/null; rm -r "$DIR"/c/*; cp -a "$DIR/bucket" "$DIR/c"; cp "$DIR/$1" "$DIR/c/cluster.toml"
    tm restore >/dev/null && timeout 30 "$BIN" --dir "$DIR/c" up --detach >/dev/null && [ "$(q "$OLTP" -c "SELECT count(*) FROM t")" = 100 ]; }
go_on after 2>/dev/null || exit 2
go_on before || bad "the cluster does not come back"
exit $FAILED
