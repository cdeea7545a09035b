#!/bin/bash
# Bug: C46
# State: mended
# CI: no
# C46. Once several hundred objects are garbage together, the request to delete them has no Content-Length, and gets 411 for ever.
# Passes with TABLES=10.
. "$(dirname "$0")/../lib.sh"
up --retention 1s
each() { for i in $(seq "${TABLES:-250}"); do echo "${1//@/$i};"; done | q "$OLTP" -1; }
objects() { find "$DIR/c/bucket" -type f | wc -l; }
each "CREATE TABLE t@ AS SELECT 1 AS i"; tm checkpoint >/dev/null 2>&1
each "DROP TABLE t@"; before=$(objects)
timeout "${WAIT:-150}" "$BIN" checkpoint --compact --dir "$DIR/c" >/dev/null 2>&1 || bad "checkpoint --compact did not end"
echo "objects: $before before, $(objects) after"; problems
count=$(cat "$DIR"/c/logs/pageserver-*.log | grep -c '411 Length Required')
[ "$count" = 0 ] || bad "$count deletions were refused with 411"
exit $FAILED
