#!/bin/bash
# Bug: B4
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# With --pageserver-memory 2GB a row may store 62 MB. A value that stores less, and is 96 MB once it is decompressed,
# was too much for the worker that decodes it: the table was neither published nor read.
up --pageserver-memory 2GB
q "$OLTP" -c "CREATE TABLE packed AS SELECT string_agg(md5(i::text) || repeat('x', 28), '') AS value FROM generate_series(1, 1600000) i" || exit 2
answer=$(q "$OLAP" -c "SET tidemark.max_wait = '1min'" -c "SELECT count(*) FROM packed" 2>&1); [ "$answer" = 1 ] || bad "$answer"
tm checkpoint >"$DIR/checkpoint" 2>&1 || bad "$(tail -n 1 "$DIR/checkpoint")"
exit $FAILED
