#!/bin/bash
# Bug: U10
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# docs/promises.md: "Memory and disk stay bounded". A table that was being filled when the primary died keeps its storage for good, though no
# catalog refers to it. PostgreSQL leaves such a file too, but there an administrator can delete it.
up --query-nodes 0 --retention 5s
size() { PGCONNECT_TIMEOUT=10 q "$OLTP" -c "SELECT pg_database_size(current_database()) / 1000000" 2>/dev/null; }
before=$(size) || exit 2
q "$OLTP" -c BEGIN -c "CREATE TABLE load AS SELECT repeat('x', 1000) FROM generate_series(1, 30000)" -c "SELECT pg_sleep(60)" >/dev/null 2>&1 &
end=$((SECONDS + 50))
until [ "$(q "$OLTP" -c "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'")" = 1 ]; do [ $SECONDS -lt $end ] || exit 2; sleep 0.2; done
q "$OLTP" -c "CREATE TABLE takes_the_log_along ()" || exit 2
kill -9 $(st "' '.join(str(pid) for x in n.values() if x['state'] == 'leading' for pid in x['pids'])"); wait
until size >/dev/null; do [ $SECONDS -lt $end ] || exit 2; sleep 0.2; done
q "$OLTP" -c VACUUM && sleep 6 && tm checkpoint --compact >/dev/null 2>&1 && after=$(size) || exit 2
[ $((after - before)) -lt 10 ] || bad "after a vacuum, the retention and a compaction the database has $after MB, where it had $before, and no new rows"
exit $FAILED
