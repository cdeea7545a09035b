#!/bin/bash
# Bug: B238
# State: mended
# CI: no
# B238's fix has the supervisor hold lines of the server's log. Each must arrive, whole and in its session's order:
# more than it can hold at once, and some that are too long for it.
# Cases: TIDEMARK_LOG_FORMAT=text, TIDEMARK_LOG_FORMAT=json, COLLECTED=on
. "$(dirname "$0")/../lib.sh"
up --query-nodes 0 --primaries 1 --postgres "${V:-15}" --set logging_collector="${COLLECTED:-off}"
q "$OLTP" -c "CREATE TABLE t (n int)" -c "DO \$\$ BEGIN FOR i IN 1..3000 LOOP INSERT INTO t VALUES (i); COMMIT;
    RAISE LOG 'line % % ends', i, repeat('x', CASE WHEN i % 500 = 1 THEN 100000 ELSE 1 END); END LOOP; END \$\$" || exit 2
numbers() { grep -hsoP 'LOG:  line \K\d+(?= x+ ends)' "$DIR/c/logs/primary-1.log" "$DIR"/c/nodes/primary-1/pgdata-*/log/*; }
for _ in {1..100}; do numbers | grep -qx 3000 && break; sleep 0.1; done
diff <(numbers) <(seq 3000) | head | grep . && bad "lines are missing, or out of order"
exit $FAILED
