#!/bin/bash
# State: mended
# CI: no
# A role with no grant puts a costly constant in a temporary domain. Every reading of the catalogs prints it.
. "$(dirname "$0")/../lib/base.sh"; up; role
q "$U_OLTP" -c "CREATE DOMAIN pg_temp.d AS jsonb CHECK (VALUE <> '[$(printf '1e131071,%.0s' $(seq 2000))0]')" -c "SELECT pg_sleep(100)" &>/dev/null & sleep 2
for round in 1 2; do
    q "$OLTP" -c "CREATE TABLE t$round ()"; start=$SECONDS
    q "$OLAP" -c "SET tidemark.max_wait = '1min'" -c "TABLE t$round"
    [ $((SECONDS - start)) -le 5 ] || bad "after a CREATE TABLE, latest took $((SECONDS - start)) s"
done
exit $FAILED
