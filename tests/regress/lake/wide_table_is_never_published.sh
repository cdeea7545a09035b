#!/bin/bash
# Bug: B4
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# README: "every table is also a live Iceberg table", and `up` takes a --pageserver-memory from 2GB on. There, ONE row of 300
# integers is never published: "writing it takes too much memory", at every retry. Parquet's writer reserves 1 MB for each
# delta-encoded column before the first value. So it is with one value of 55 MB, which docs/limits.md allows a row.
# `checkpoint` exits 0, and its advice (VACUUM FULL) changes nothing. The control has 100 columns.
up --pageserver-memory 2GB
columns() { seq -f 'c%g int' "$1" | paste -sd,; }
q "$OLTP" -c "CREATE TABLE narrow ($(columns 100)); INSERT INTO narrow (c1) VALUES (1)" || exit 2
published() { curl -s -H "Authorization: Bearer $(st "s['catalog_token']")" "$(st "s['catalog_url']")/v1/5/namespaces/public/tables/$1" >"$DIR/answer"
              grep -q metadata-location "$DIR/answer"; }
tm checkpoint >/dev/null 2>&1; published narrow || { echo "the control failed: $(cat "$DIR/answer")"; exit 2; }
check() { for attempt in 1 2 3; do
              tm checkpoint >/dev/null 2>&1; published "$1" && { echo "$1 is published"; return; }
              sleep 5; q "$OLTP" -c "VACUUM FULL $1"
          done
          bad "$1 is not in Iceberg after $attempt checkpoints and rewrites: $(cat "$DIR/answer")"; q "$OLTP" -c "DROP TABLE $1"; }
q "$OLTP" -c "CREATE TABLE wide ($(columns 300)); INSERT INTO wide (c1) VALUES (1)" || exit 2
check wide
q "$OLTP" -c "CREATE TABLE scans AS SELECT string_agg(sha512(i::text::bytea), '') AS image FROM generate_series(1, 860000) i" || exit 2
check scans
exit $FAILED
