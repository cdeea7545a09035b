#!/bin/bash
# Bug: L330
# State: mended
# Cases: PG=15, PG=18
# Promised: PostgreSQL's behaviour. DELETE ... WHERE CURRENT OF deletes the cursor's row, and no other.
# What happened: beside an old transaction, a scan by a unique key ends without clearing its slot, so that every partition
# which the cursor has passed still counts as current, and loses its row too. The control: the same before the old transaction.
. "$(dirname "$0")/../lib.sh"
up --postgres "${PG:-15}" --safekeepers 1 --query-nodes 0 --pageserver-memory 2GB
q "$OLTP" <<'SQL' || exit 2
CREATE TABLE stock (id int, site int, n int) PARTITION BY LIST (site);
CREATE TABLE stock_1 PARTITION OF stock (PRIMARY KEY (id)) FOR VALUES IN (1);
CREATE TABLE stock_2 PARTITION OF stock (PRIMARY KEY (id)) FOR VALUES IN (2);
INSERT INTO stock SELECT id, site, 0 FROM generate_series(1, 2000) id, generate_series(1, 2) site; ANALYZE stock;
SQL
# Deletes the row of the second site, and prints the sites that are left.
left_of() { q "$OLTP" -c "BEGIN; DECLARE c NO SCROLL CURSOR FOR SELECT * FROM stock WHERE id = $1; MOVE 2 IN c; DELETE FROM stock WHERE CURRENT OF c; COMMIT" \
    -c "SELECT count(*) FROM stock WHERE id = $1"; }
[ "$(left_of 1)" = 1 ] || exit 2
q "$OLTP" -c "BEGIN; SELECT txid_current(); SELECT pg_sleep(600)" >/dev/null 2>&1 &
until [ "$(q "$OLTP" -c "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'")" = 1 ]; do sleep 0.1; done
q "$OLTP" -c 'DO $$BEGIN FOR i IN 1..5000 LOOP PERFORM txid_current(); COMMIT; END LOOP; END$$' || exit 2
for _ in {1..100}; do q "$OLTP" -c "EXPLAIN ANALYZE SELECT * FROM stock_1 WHERE id = 5" | grep -q Backward && break; sleep 0.1; done
got=$(left_of 2); [ "$got" = 1 ] || bad "one of two rows was to be deleted, and $got are left"
exit $FAILED
