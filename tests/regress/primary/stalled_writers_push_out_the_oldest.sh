#!/bin/bash
# Bug: B450
# State: mended
# Cases: PG=15, PG=18
# Promised: beside an old transaction with over 64 subtransactions, an index scan does not look in pg_subtrans for each version.
# What happened: once eight other transactions were old too, as after any stall at the peak, it did, and so they stayed old.
. "$(dirname "$0")/../lib.sh"
up --postgres "${PG:-15}" --safekeepers 1 --query-nodes 0 --pageserver-memory 2GB --set autovacuum=off
q "$OLTP" -c "CREATE TABLE t (id int, n int); CREATE INDEX ON t (id); INSERT INTO t VALUES (1, 0); CREATE TABLE line (n int); CREATE SEQUENCE go" || exit 2
until_sessions() { until [ "$(q "$OLTP" -c "SELECT count(*) FROM pg_stat_activity WHERE $2")" = "$1" ]; do sleep 0.1; done; }
# They connect before and after the oldest, so that eight come first in either order. They take their ids later.
others() {
    for _ in {1..8}; do
        q "$OLTP" -c 'DO $$BEGIN WHILE NOT (SELECT is_called FROM go) LOOP PERFORM pg_sleep(0.1); END LOOP; END$$' \
            -c "SELECT txid_current(), pg_sleep(600)" >/dev/null 2>&1 &
    done
    until_sessions "$1" "query LIKE 'DO %'"
}
others 8
q "$OLTP" -c 'BEGIN; DO $$BEGIN FOR i IN 1..100 LOOP BEGIN INSERT INTO line VALUES (i); EXCEPTION WHEN others THEN RAISE; END; END LOOP; END$$' \
    -c "SELECT pg_sleep(600)" >/dev/null 2>&1 &
until_sessions 1 "query = 'SELECT pg_sleep(600)'"
others 16
q "$OLTP" -c 'DO $$BEGIN FOR i IN 1..1000 LOOP UPDATE t SET n = n + 1; COMMIT; END LOOP; END$$' -c "SELECT nextval('go')" >/dev/null || exit 2
until_sessions 17 "backend_xid IS NOT NULL AND wait_event = 'PgSleep'"
q "$OLTP" -c 'DO $$BEGIN FOR i IN 1..8000 LOOP PERFORM txid_current(); COMMIT; END LOOP; END$$' || exit 2

hits="SELECT blks_hit FROM pg_stat_slru WHERE name ILIKE 'subtrans%'"
flush='DO $$BEGIN PERFORM pg_stat_force_next_flush(); END$$'
for _ in {1..100}; do
    { read -r before; read -r n; read -r after; } < <(q "$OLTP" -c "SET enable_seqscan = off; SET enable_bitmapscan = off" \
        -c "$flush" -c "$hits" -c "SELECT sum(n) FROM t WHERE id = 1" -c "$flush" -c "$hits")
    [ "$n" = 1000 ] || bad "the row has $n, not 1000"
    [ $((after - before)) -lt 100 ] && exit $FAILED
    sleep 0.1
done
bad "one lookup by key looked in pg_subtrans $((after - before)) times"
exit $FAILED
