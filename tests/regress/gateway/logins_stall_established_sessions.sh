#!/bin/bash
# Bug: B761
# State: open
# CI: no, since it measures, and needs four cores of its own
# Promised: in a flood of connections, "Established connections are not affected" (gateway/LIMITS.md).
# What happens: while 5,000 clients log in at once through the gateway, a session that was there before waits for seconds for each small update.
# The control: a session that is connected straight to the primary, at the same time.
. "$(dirname "$0")/../lib.sh"
CLIENTS=${CLIENTS:-5000}; ulimit -n 16384 2>/dev/null
cc -O2 "$HERE/lib/crowd.c" -o "$DIR/crowd" -I"$(pg_config --includedir)" -lpq || exit 2
up; role
q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 2) AS id, 0 AS v; GRANT ALL ON t TO u" || exit 2
DIRECT="postgresql://u:p@$(st "[x for x in n.values() if x['state'] == 'leading'][0]['address']")/postgres"
# Prints the longest that an update took, in ms.
slowest() { "$PY" - "$1" "$2" <<'END'
import sys, time, psycopg
session, end, worst = psycopg.connect(sys.argv[1], autocommit=True), time.time() + 28, 0
while (began := time.time()) < end:
    session.execute("UPDATE t SET v = v + 1 WHERE id = %s", [int(sys.argv[2])])
    worst = max(worst, time.time() - began); time.sleep(0.05)
print(int(worst * 1000))
END
}
slowest "$U_OLTP" 1 >"$DIR/gateway" & slowest "$DIRECT" 2 >"$DIR/direct" &
sleep 3
for i in 1 2 3 4; do "$DIR/crowd" "$U_OLTP" $((CLIENTS / 4)) 25 30 "SELECT v FROM t" >"$DIR/crowd$i.log" & done
wait
gateway=$(<"$DIR/gateway"); direct=$(<"$DIR/direct"); [ -n "$gateway" ] && [ -n "$direct" ] || exit 2
echo "The slowest update took $gateway ms through the gateway, and $direct ms straight to the primary."
[ "$gateway" -lt 2000 ] || [ "$gateway" -lt $((5 * direct)) ] || bad "the logins have stalled an established session"
exit $FAILED
