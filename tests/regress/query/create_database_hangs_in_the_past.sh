#!/bin/bash
# Bug: C38
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# C38. docs/promises.md: a write to `rows-at` fails with 25006. An ordinary role's CREATE DATABASE waited there for a worker that never starts.
up --set tidemark.all_definitions_limit=1GB; role
at=$(q "$OLTP" -c "SELECT pg_current_wal_lsn()"); q "$OLTP" -c "CREATE TABLE later ()" || exit 2
"$BIN" rows-at "$at" --dir "$DIR/c" >"$DIR/url" 2>/dev/null & server=$!
for _ in $(seq 240); do [ -s "$DIR/url" ] && break; sleep 0.5; done; url=$(head -n 1 "$DIR/url")
q "$url" -c "SET ROLE u" || { kill $server; exit 2; }
error=$(q "$url" -c "SET ROLE u; SET statement_timeout = '15s'" -c "CREATE DATABASE d" 2>&1)
[[ $error == *"read-only transaction"* ]] || bad "$error"
kill -INT $server; kill $server; wait $server; exit $FAILED
