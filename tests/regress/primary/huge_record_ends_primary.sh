#!/bin/bash
# Bug: C19
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# A statement that cannot be saved should fail alone. One superuser's pg_logical_emit_message of just over 1 GB is written
# to the log, the supervisor then finds "a record's length is impossible", and every session on the primary ends (docs/limits.md
# admits it). Right: an error for that statement, as PostgreSQL 16 gives, and no failover. It takes 3 GB of memory for a moment.
up
q "$OLTP" -c "CREATE TABLE t (a int)" || exit 2
term=$(st "s['term']")
{ echo "BEGIN; INSERT INTO t VALUES (1);"; until [ -e "$DIR/sent" ]; do sleep 0.2; done; echo "COMMIT; SELECT 'the bystander has committed';"; } | q "$OLTP" >"$DIR/bystander" 2>&1 &
sleep 1
timeout 100 psql -XqAt "$OLTP" -c "SELECT pg_logical_emit_message(false, repeat('p', 100000), repeat(repeat('x', 1000), ${KB:-1073700}))" 2>&1 | head -n 1
touch "$DIR/sent"; wait; head -n 1 "$DIR/bystander"; sleep 3
grep -h "is over" "$DIR"/c/logs/primary-*.log | cut -c1-200
[ "$(st "s['term']")" = "$term" ] && grep -q "has committed" "$DIR/bystander" || bad "one statement has ended the primary, and a bystander's transaction"
exit $FAILED
