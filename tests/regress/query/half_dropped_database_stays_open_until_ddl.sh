#!/bin/bash
# Bug: S26
# State: mended
# S26 rest. Promised: logins on the analytic endpoint are PostgreSQL's, as they are now.
# A DROP DATABASE is cancelled, terminated, or dies with its primary, and no DDL follows. PostgreSQL lets nobody in, and the analytic endpoint does.
# The checkpointer is paused for a moment, which stands for a checkpoint with much to write. Control: the same login before the DROP DATABASE.
. "$(dirname "$0")/../lib.sh"
up --postgres "${POSTGRES:-15}" --set autovacuum=off ${PREPARED:+--set max_prepared_transactions=2}; role
enters() { q "${1%/*}/$how" -c "SELECT 1" 2>&1; }
soon() { local end=$((SECONDS + 40)); until "$@"; do [ $SECONDS -lt $end ] && sleep 0.2 || exit 2; done; }
dropper() { q "$OLTP" -c "SELECT $1 FROM pg_stat_activity WHERE query LIKE 'DROP DATABASE%' AND wait_event LIKE 'Checkpoint%'" | grep -q .; }
is_invalid() { enters "$U_OLTP" | grep -q 'invalid database'; }
[ -z "${PREPARED:-}" ] || { q "$OLTP" -c "BEGIN; CREATE TABLE t (); PREPARE TRANSACTION 'p'" && tm handover >/dev/null; } || exit 2
for how in cancel terminate failover; do
    q "$OLTP" -c "CREATE DATABASE $how" && [ "$(enters "$U_OLAP")" = 1 ] || exit 2
    CHECKPOINTER=$(q "$OLTP" -c "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'") || exit 2
    kill -STOP "$CHECKPOINTER"; q "$OLTP" -c "DROP DATABASE $how" 2>/dev/null & DROP=$!
    soon dropper pid
    if [ $how = failover ]; then kill -KILL "$CHECKPOINTER"; wait $DROP; else dropper "pg_${how}_backend(pid)"; wait $DROP; kill -CONT "$CHECKPOINTER"; fi
    soon is_invalid
    got=$(enters "$U_OLAP"); [ "$got" != 1 ] && echo "$got" || bad "$how: PostgreSQL refuses the invalid database, and the role logs in as an analyst"
done
exit $FAILED
