#!/bin/bash
# Bug: B294
# State: mended
# Promised: a sound source comes over, also for a reader or from a standby. After `ALTER COLLATION ... REFRESH VERSION`, which PostgreSQL advises when ICU
# has been updated, it is refused from 15 into 18, and nothing can undo that. The controls are REFRESH=0, and AS_ROLE=postgres.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0 --postgres 18
q "$SOURCE/postgres" -c "CREATE ROLE reader LOGIN IN ROLE pg_read_all_data" -c "CREATE DATABASE shop" && q "$SOURCE/shop" -c 'CREATE TABLE t (name text COLLATE "de-x-icu")' || exit 2
[ "${REFRESH:-1}" = 0 ] || q "$SOURCE/shop" -c 'ALTER COLLATION "de-x-icu" REFRESH VERSION' || exit 2
tm import "${SOURCE/postgres@/${AS_ROLE:-reader}@}/shop" >"$DIR/told" 2>&1 || bad "$(tail -n 1 "$DIR/told")"
exit $FAILED
