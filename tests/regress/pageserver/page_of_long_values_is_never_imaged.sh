#!/bin/bash
# Bug: B4
# State: open
. "$(dirname "$0")/../lib.sh"
# What is left of B4. With --pageserver-memory 2GB a row may store 62 MB. But a page is imaged with all the values that it points to, in one worker.
# So three rows of 61 MB on one page are published, but never imaged as rows: they stay in the bucket twice, and `checkpoint --compact` fails.
up --pageserver-memory 2GB
q "$OLTP" -c "CREATE TABLE three AS SELECT j, string_agg(sha512((i + j)::text::bytea), '') AS value
              FROM generate_series(1, 960000) i, generate_series(1, 3) j GROUP BY j" || exit 2
tm checkpoint --compact >"$DIR/compact" 2>&1 || bad "$(tail -n 1 "$DIR/compact")"
exit $FAILED
