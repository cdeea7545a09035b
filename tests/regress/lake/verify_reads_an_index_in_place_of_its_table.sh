#!/usr/bin/env bash
# State: mended
. "$(dirname "$0")/../lib.sh"
# Promised: verify compares the rows. Here the table's pages are gone, and an index has all its columns.
up --retention 5s --cut-interval 1s --lake-grace 5s
q "$OLTP" -c "CREATE TABLE link AS SELECT g AS a, g % 100 AS b FROM generate_series(1, 400000) g" \
    -c "ALTER TABLE link ADD PRIMARY KEY (a, b)" -c "VACUUM (FREEZE, ANALYZE) link" || exit 2
tm checkpoint --compact; sleep 7; tm checkpoint --compact; tm down
rm -r "$DIR"/c/nodes/pageserver-*; find "$DIR/c/bucket" -name '*.skeleton' -delete
up --retention 1h; at=$(q "$OLTP" -c "SELECT pg_current_wal_lsn()")
if q "$OLTP" -c "SET statement_timeout = '20s'" -c "SELECT sum(b) FROM link"; then echo "the table is readable"; exit 2; fi
timeout 100 "$BIN" verify --at "$at" --dir "$DIR/c" && bad "verify passes, although the row store cannot read the table"
exit "$FAILED"
