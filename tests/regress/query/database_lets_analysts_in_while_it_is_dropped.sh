#!/bin/bash
# Bug: S26
# State: mended
# Promised: logins on the analytic endpoint are PostgreSQL's, as they are now.
# A DROP DATABASE has marked the database as invalid, and waits for its checkpoint. PostgreSQL lets nobody in, and the analytic endpoint does.
# The checkpointer is paused, which stands for a checkpoint with much to write. Control: the same login before, and after a drop that is refused.
. "$(dirname "$0")/../lib.sh"
up --postgres "${TIDEMARK_POSTGRES:-15}" --set autovacuum=off; role
enters() { q "${U_OLAP%/*}/shop" -c "SELECT 1" 2>&1; }
is_waiting() { q "$OLTP" -c "SELECT 1 FROM pg_stat_activity WHERE query LIKE 'DROP DATABASE%' AND wait_event LIKE 'Checkpoint%'" | grep -q .; }
is_refused() { [[ $(enters) == *"not currently accepting connections"* ]]; }
soon() { local end=$((SECONDS + 30)); until "$@"; do [ $SECONDS -lt $end ] && sleep 0.2 || return 1; done; }
q "$OLTP" -c "CREATE DATABASE shop" && ! q "${OLTP%/*}/shop" -c "DROP DATABASE shop" 2>/dev/null && [ "$(enters)" = 1 ] || exit 2
CHECKPOINTER=$(q "$OLTP" -c "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'") || exit 2
kill -STOP "$CHECKPOINTER"; q "$OLTP" -c "DROP DATABASE shop" & DROP=$!
soon is_waiting || { kill -CONT "$CHECKPOINTER"; exit 2; }
soon is_refused && is_waiting || bad "while the drop runs, an analyst's login gives: $(enters)"
kill -CONT "$CHECKPOINTER"; wait $DROP || bad "the drop has failed"
[[ $(enters) == *"does not exist"* ]] || bad "after the drop, an analyst's login gives: $(enters)"
exit $FAILED
