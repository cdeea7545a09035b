#!/bin/bash
# Bug: B24
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# P68, and limits.md: if "a deletion vector is lost, the whole table is written anew". The newest cut loses one, while the pages are whole.
# A query node that starts afterwards must come to read the table.
# It fails only if the table goes on changing, which QUIET=1 stops. CONTROL=1 deletes nothing.
up --cut-interval 1s
BUCKET=$(st "s['store']['dir']")
q "$OLTP" -c "CREATE TABLE t AS SELECT g AS id, 0 AS v FROM generate_series(1, 24) g" && tm checkpoint >/dev/null 2>&1 || exit 2
q "$OLTP" -c "UPDATE t SET v = 1 WHERE id <= 5" && tm checkpoint >/dev/null 2>&1 && q "$OLAP" -c "SELECT sum(v) FROM t" >/dev/null || exit 2
LOST=$(find "$BUCKET/lake" -name '*.puffin'); [ -f "$LOST" ] || exit 2
[ -n "${CONTROL:-}" ] || { rm "$LOST" && echo "the bucket loses ${LOST#"$BUCKET"/}"; } || exit 2
write() { [ -n "${QUIET:-}" ] || q "$OLTP" -c "UPDATE t SET v = v WHERE id = 1"; }
write; tm checkpoint >/dev/null 2>&1 && tm verify >/dev/null 2>&1 && [ -z "$(problems)" ] && echo "verify passes, and no node reports a problem"
tm down >/dev/null 2>&1; rm -r "$DIR"/c/nodes/{pageserver,query}-*; tm up --detach >/dev/null 2>&1 || exit 2
began=$SECONDS
until answer=$(q "$OLAP" -c "SELECT sum(v) FROM t" 2>&1); [ "$answer" = 5 ] || [ $((SECONDS - began)) -gt 100 ]; do write; sleep 1; done
echo "after $((SECONDS - began)) s: $answer"; problems
[ "$answer" = 5 ] || bad "the table cannot be read, though its pages are whole"
tm down --now >/dev/null 2>&1
exit $FAILED
