#!/bin/bash
# Bug: L51
# State: mended
# Promised: the primary's disk is only a cache. Damaged files are never served, and cost a failover at most.
# One file in the leader's directory is cut short (a table's) or goes missing (commit status). The leader takes the table for empty,
# and its next INSERT or VACUUM destroys the committed rows for good. Control: the same steps with no damage.
. "$(dirname "$0")/../lib.sh"
up --set autovacuum=off
data() { echo "$(st "[x['dir'] for x in n.values() if x['state'] == 'leading'][0]")"/pgdata-*; }
try() { for _ in 1 2 3; do timeout 20 psql -XqAt -v ON_ERROR_STOP=1 "$1" -c "$2" 2>/dev/null && return; sleep 1; done; return 1; }
# Fills a page of commit status.
BURN='DO $$ BEGIN FOR i IN 1..33000 LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP; END $$'

# Takes a table's name and the damage. Prints what is wrong.
trial() {
    q "$OLTP" -c "CREATE TABLE $1 (id int)" -c "$BURN" -c "INSERT INTO $1 SELECT generate_series(1, 10000)" -c "$BURN" || exit 2
    tm handover >/dev/null 2>&1 || exit 2
    # shellcheck disable=SC2034
    FILE=$(q "$OLTP" -c "SELECT pg_relation_filepath('$1') WHERE pg_relation_size('$1') > 0") || exit 2
    (cd "$(data)" && eval "$2") || exit 2
    local count="SELECT count(*) FROM $1 WHERE id <= 10000"
    try "$OLTP" "SELECT pg_current_xact_id()" >/dev/null; try "$OLTP" CHECKPOINT
    got=$(try "$OLTP" "$count") && [ "$got" != 10000 ] && echo "the leader counts $got of 10000 rows"
    try "$OLTP" "INSERT INTO $1 SELECT generate_series(10001, 20000)"; try "$OLTP" "VACUUM $1"
    tm handover >/dev/null 2>&1
    for url in "$OLTP" "$OLAP"; do got=$(try "$url" "$count"); [ "$got" = 10000 ] || echo "after a handover, port ${url##*:} has $got of 10000 rows"; done
}
wrong=$(trial control :) && [ -z "$wrong" ] || { echo "the control failed: $wrong"; exit 2; }
wrong=$(trial cut 'truncate -s 8192 $FILE') || exit 2; [ -z "$wrong" ] || bad "with the table's file cut short: $wrong"
wrong=$(trial missing 'rm pg_xact/0000') || exit 2; [ -z "$wrong" ] || bad "with pg_xact/0000 missing: $wrong"
exit $FAILED
