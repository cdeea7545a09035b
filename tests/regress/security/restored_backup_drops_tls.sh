#!/bin/bash
# Bug: S18
# State: mended
# S18. A cluster from `restore --from` no longer insists on TLS. CONTROL=1 makes the copy with `restore --to`.
. "$(dirname "$0")/../lib.sh"
up --replicas 1 --primaries 1 --tls-on-loopback
q "$OLTP" -c "CREATE TABLE t AS SELECT 1 n" || exit 2
q "$OLTP?sslmode=disable" -c "TABLE t" 2>/dev/null && exit 2
AT=$(tm backup "$DIR/backup") && tm down || exit 2
if [ -n "${CONTROL:-}" ]; then tm restore --to "$AT" --into "$DIR/new"; else tm restore --from "$DIR/backup" --into "$DIR/new"; fi || exit 2
rm -r "$DIR/c"; mv "$DIR/new" "$DIR/c"; up
for url in "$OLTP" "$OLAP"; do q "$url?sslmode=disable" -c "TABLE t" && bad "the copy takes a connection without TLS"; done
exit "$FAILED"
