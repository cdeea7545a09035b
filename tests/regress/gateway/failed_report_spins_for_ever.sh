#!/bin/bash
# Bug: C2
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# "What a role without grants does costs it its statement or its session." It sets 1 GB of custom settings, which PostgreSQL allows. The shim's report before
# ReadyForQuery then raises an error, PostgreSQL tries ReadyForQuery again, and so on for ever. The backend spins after its client has gone,
# ignores pg_terminate_backend, and absorbs no barrier, so DROP DATABASE of any database hangs. This takes about 3 GB of memory.
up --query-nodes 0; role
DIRECT=$(st "[x['url'] for x in n.values() if x['state']=='leading'][0]")
q "$DIRECT" -c "CREATE DATABASE other" || exit 2
BIG="SELECT sum(length(set_config('app.v' || i, repeat('x', 110000000), false))) FROM generate_series(1, 10) i"
echo "on a direct connection: $(timeout 60 psql -XqAt "postgresql://u:p@${DIRECT#*@}" -c "$BIG" 2>&1)"
timeout 30 psql -XqAt "$U_OLTP" -c "$BIG" >/dev/null 2>&1; [ $? = 124 ] && bad "through the gateway it had no answer in 30 s; the client was killed"
sleep 3
left() { q "$DIRECT" -c "SELECT count(*) FROM pg_stat_activity WHERE usename = 'u'"; }
q "$DIRECT" -c "SELECT pg_terminate_backend(pid, 30000) FROM pg_stat_activity WHERE usename = 'u'"
[ "$(left)" = 0 ] || bad "its backend is still there 30 s after pg_terminate_backend, and has logged $(cat "$DIR"/c/logs/primary-*.log | grep -c 'ERROR: *out of memory') errors"
q "$DIRECT" -c "SET statement_timeout = '30s'" -c "DROP DATABASE other" || bad "DROP DATABASE of another database does not end"
exit $FAILED
