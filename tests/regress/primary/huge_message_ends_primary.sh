#!/bin/bash
# State: mended
# CI: no
# A role with no grant writes one log record of twice MB megabytes. PostgreSQL 15 lets everybody call this function.
. "$(dirname "$0")/../lib/base.sh"; up; role; term=$(st "s['term']")
q "$U_OLTP" -c "SELECT pg_logical_emit_message(true, repeat('a', n), repeat('b', n)) FROM (SELECT ${MB:-520} << 20 OFFSET 0) _ (n)"
for _ in $(seq 30); do q "$OLTP" -c "CREATE TABLE t ()" 2>/dev/null && break; sleep 1; done
[ "$(st "s['term']")" = "$term" ] || bad "a failover: $(grep -h 'is over' "$DIR"/c/logs/primary* | cut -c1-220)"
problems; exit $FAILED
