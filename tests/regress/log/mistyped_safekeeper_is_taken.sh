#!/bin/bash
# Bug: C56
# State: mended
# CI: no
# "safekeepers replace" checks that the new one answers, and every node finds it (docs/deploying.md; P78, P220).
# With the manual's --config, the check goes to the address in that file, and the members are given the one that was typed. So a
# wrong one is taken. A leader that has not been restarted since waits for ever. One that has, as here, finishes, and the status says
# that all is well. But the other nodes never reach the newcomer, so one safekeeper's loss stops "latest", and writes after a failover.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/machines.bash"
REST="2:gateway-1,primary-1,store-1 3:primary-2,pageserver-1,query-1 4:safekeeper-1 5:safekeeper-2"
leader() { st "[k for k, x in n.items() if x['state'] == 'leading'][0]"; }
ask() { timeout 30 psql -XqAt "$1" -c "SELECT count(*) FROM t" 2>&1 | tail -n 1 | cut -c1-200; }
trial() { got="1, 1"; found $REST 6:safekeeper-3; q "$OLTP" -c "CREATE TABLE t AS SELECT 1 AS a" || exit 2
    prepare $REST 7:safekeeper-4 || exit 2; install; stop primary-1@2; start primary-1@2; sleep 3
    [ "$(leader)" = primary-1 ] || within 60 handover >/dev/null 2>&1 || exit 2
    within 30 safekeepers replace safekeeper-3 --with "safekeeper-4=$1" --config "$DIR/m7/safekeeper-4.toml" >"$DIR/out" 2>&1
    case $? in 0) ;; 124) got="a replace that does not end"; return ;; *) return 1 ;; esac
    stop safekeeper-3@6; until_well || exit 2
    stop safekeeper-1@4; sleep 2; got=$(ask "$OLAP"); SIGNAL=-KILL stop primary-1@2; sleep 4; got+=", $(ask "$OLTP")"; }
trial 127.0.0.7:7406 && [ "$got" = "1, 1" ] || { echo "control: $got"; exit 2; }
trial 127.0.0.8:7406; [ "$got" = "1, 1" ] || bad "all was well, and with two safekeepers of three up the endpoints give: $got"
exit $FAILED
