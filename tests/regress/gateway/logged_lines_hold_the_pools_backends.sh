#!/bin/bash
# Bug: B238
# State: mended
# CI: no
# Promised: a held reply takes no backend (P56). A statement that logs a line, as an auditing trigger does, waits for the safekeepers
# in its backend and with its row's lock, so a hot row takes one update for each round trip. Control: the same statement with no line.
# Cases: COLLECTED=off, COLLECTED=on
. "$(dirname "$0")/../lib.sh"
up --query-nodes 0 --set logging_collector="${COLLECTED:-off}"
q "$OLTP" -c "CREATE TABLE hot AS SELECT 0 n;
    CREATE FUNCTION audit(is_on bool) RETURNS void LANGUAGE plpgsql AS 'BEGIN IF is_on THEN RAISE LOG ''updated%'', repeat(''.'', ${DOTS:-0}); END IF; END'" || exit 2
rate() { echo "UPDATE hot SET n = n + 1 RETURNING audit($1)" >"$DIR/script"
    pgbench -n -c 50 -j 2 -T 4 -f "$DIR/script" "$OLTP" >"$DIR/said"
    grep -oP '^tps = \K\d+' "$DIR/said" || ! cat "$DIR/said" >&2; }
# The logins count towards the 4 s, and if they take it all there is no rate. Only the control is run again for that.
silent=$(rate false) || { grep -q 'actually processed: 0$' "$DIR/said" && silent=$(rate false); } || exit 2
logging=$(rate true) || exit 2
echo "$silent updates a second, and $logging with a line each"
[ $((logging * 5)) -gt "$silent" ] || bad "the line costs over four fifths of the rate"
exit $FAILED
