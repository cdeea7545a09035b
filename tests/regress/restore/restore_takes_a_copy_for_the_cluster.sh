#!/bin/bash
# Bug: L46
# State: mended
# L46. `restore --config` takes a cluster that was made from a backup, in ./.tidemark, for the one that it restores. CONTROL=1: an unrelated cluster is there.
. "$(dirname "$0")/../lib.sh"
mkdir "$DIR/admin"; here() { (cd "$DIR/admin" && "$BIN" "$@"); }
trap '{ here down --now; tm down --now; } >/dev/null 2>&1; rm -rf "$DIR"' EXIT
up --replicas 1 --primaries 1
q "$OLTP" -c "CREATE TABLE t AS SELECT 1 n" && tm backup "$DIR/backup" >/dev/null 2>&1 || exit 2
if [ -n "${CONTROL:-}" ]; then OTHER=$(here up --detach --port $((${PORT:-7400} + 100)) 2>/dev/null)
else here restore --from "$DIR/backup" --port $((${PORT:-7400} + 100)) >/dev/null 2>&1 && OTHER=$(here up --detach 2>/dev/null); fi || exit 2
q "$OTHER" -c "CREATE TABLE other (n int)" || exit 2
# All of the first cluster's safekeepers are silent, with whole disks. Without --destroyed the restore must refuse, and change nothing.
{ tm down --now && tm node start store-1; } >/dev/null 2>&1 || exit 2
FILE=$(find "$DIR/c" -name gateway-1.toml)
here restore --config "$FILE" --dry-run && bad "the dry run passes"
here restore --config "$FILE"; echo "restore exits $?"
timeout 30 psql -XqAt "$OTHER" -c "INSERT INTO other VALUES (1)" || { bad "the other cluster no longer commits"; here status | grep safekeeper-; }
tm up --detach >/dev/null && sleep 7 && q "$OLTP" -c "INSERT INTO t VALUES (2)" || bad "the first cluster cannot be resumed"
exit "$FAILED"
