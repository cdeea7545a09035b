#!/bin/bash
# Bug: S7
# State: mended
. "$(dirname "$0")/../lib.sh"; up --tls-on-loopback
# "Logins and privileges are PostgreSQL's, as they are now", and --tls-on-loopback is for "a machine with users whom you do not trust".
# `rows-at` (and `verify --at`) opens a port on loopback that docs/security.md does not list. It has no TLS, and lets in every role with
# its password and its powers of then: here a superuser who has been dropped since, and who reads a file of the machine.
q "$OLTP" -c "CREATE ROLE former SUPERUSER LOGIN PASSWORD 'old'" -c "CREATE TABLE pay AS SELECT 1000 AS salary" || exit 2
at=$(q "$OLTP" -c "SELECT pg_current_wal_lsn()"); q "$OLTP" -c "DROP ROLE former" || exit 2
"$BIN" rows-at "$at" --dir "$DIR/c" >"$DIR/url" 2>/dev/null & server=$!
for _ in $(seq 120); do [ -s "$DIR/url" ] && break; sleep 0.5; done; url=$(head -n 1 "$DIR/url")
[ "$(q "$url" -c 'TABLE pay')" = 1000 ] || { kill $server; exit 2; }
q "postgresql://former:old@${OLAP#*@}" -c SELECT >/dev/null 2>&1 && exit 2
seen=$(q "postgresql://former:old@${url#*@}" -c "SELECT salary, left(pg_read_file('/etc/passwd'), 10) FROM pay" 2>/dev/null) && bad "a dropped role logs in and reads $seen"
PGSSLMODE=disable q "$url" -c SELECT >/dev/null 2>&1 && bad "it takes connections without TLS"
kill -INT $server; kill $server; wait $server; exit $FAILED
