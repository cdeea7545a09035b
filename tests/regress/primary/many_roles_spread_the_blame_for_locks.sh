#!/bin/bash
# Bug: B16
# State: open
# B16 rest. Promised: filling the lock table costs only the one who does (P49). Each of many roles takes a few hundred locks, and a bystander with more is ended.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up --query-nodes 0 --set max_connections=100 --set max_prepared_transactions=0 --set max_locks_per_transaction=64
DIRECT=$(st "[x['url'] for x in n.values() if x['state'] == 'leading'][0]")
take() { echo "BEGIN; SELECT count(pg_advisory_xact_lock($1, i)) FROM generate_series(1, $2) i"; }
open bystander "$DIRECT"; [ "$(tell bystander "$(take 0 1000)")" = 1000 ] || exit 2
has_locks() { [ "$(ask "$DIRECT" "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND classid = 0")" != 0 ]; }
for i in {1..45}; do
    q "$DIRECT" -c "CREATE ROLE r$i LOGIN PASSWORD 'p'" || exit 2
    psql -X "postgresql://r$i:p@${DIRECT#*@}" -c "$(take $i 220); SELECT pg_sleep(90)" >/dev/null 2>&1 & OPENED+=" $!"
    sleep 0.1; has_locks || { bad "the bystander was ended when $i roles had taken 220 locks each"; break; }
done
exit $FAILED
