#!/bin/bash
# Bug: B65
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# B65. The catalogs last changed within a layer that a bulk load has made large, and which is evicted. Their next change must not make `latest` wait for that layer (P42).
up --replicas 1 --pageserver-disk 64MB
has_large_layer() { [ -n "$(find "$DIR/c/nodes/pageserver-1/layers" -name 'changes-*' -size +30M)" ]; }
read_bystander() { q "$OLAP" -c "SET tidemark.max_wait = '$1'" -c "SELECT n FROM bystander" 2>&1; }
q "$OLTP" -c "CREATE TABLE bystander AS SELECT 0 AS n" -c "CREATE TABLE other (n int)" -c "CREATE TABLE bulk (value uuid[]) WITH (autovacuum_enabled = off)" || exit 2
read_bystander 60s >/dev/null || exit 2
q "$OLTP" -c "INSERT INTO bulk SELECT (SELECT array_agg(gen_random_uuid()) FROM generate_series(n, n + 63)) FROM generate_series(1, 60000) n" || exit 2
read_bystander 60s >/dev/null && tm checkpoint >/dev/null 2>&1 || exit 2
for _ in $(seq 600); do has_large_layer || break; sleep 0.1; done
! has_large_layer && tm store-faults --stall >/dev/null || exit 2
q "$OLTP" -c "UPDATE bystander SET n = 1" && [ "$(read_bystander 20s)" = 1 ] || FAILED=2
q "$OLTP" -c "ALTER TABLE other ADD m int" -c "UPDATE bystander SET n = 2" || FAILED=2
answer=$(read_bystander 20s)
[ $FAILED = 2 ] || [ "$answer" = 2 ] || bad "after another table was altered: $answer"
tm store-faults --clear >/dev/null
exit $FAILED
