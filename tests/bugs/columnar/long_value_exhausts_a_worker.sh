#!/bin/bash
. "$(dirname "$0")/../lib.sh"
# What is left of B4. With --pageserver-memory 2GB a row may store 62 MB. A value that stores less, and is 96 MB once it is decompressed,
# is too much for the worker that decodes it: the table is neither published nor read. And three rows of 61 MB on one page are never imaged.
up --pageserver-memory 2GB
q "$OLTP" -c "CREATE TABLE packed AS SELECT string_agg(md5(i::text) || repeat('x', 28), '') AS value FROM generate_series(1, 1600000) i" || exit 2
answer=$(q "$OLAP" -c "SET tidemark.max_wait = '1min'" -c "SELECT count(*) FROM packed" 2>&1); [ "$answer" = 1 ] || bad "$answer"
q "$OLTP" -c "DROP TABLE packed" -c "CREATE TABLE three AS SELECT j, string_agg(sha512((i + j)::text::bytea), '') AS value
                                     FROM generate_series(1, 960000) i, generate_series(1, 3) j GROUP BY j" || exit 2
tm checkpoint --compact >"$DIR/compact" 2>&1 || bad "$(tail -n 1 "$DIR/compact")"
exit $FAILED
