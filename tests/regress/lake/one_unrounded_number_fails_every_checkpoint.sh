#!/bin/bash
# Bug: B168
# State: open
# K38. Promised: a malformed value costs at worst its table, and what a role without grants does costs only it (P45, P49).
# Such a role stores 1.234 in a numeric(5, 2) of its own, as PostgreSQL allows. The operator's commands then fail. The control stores 1.23.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up; role; q "$OLTP" -c "CREATE SCHEMA AUTHORIZATION u" || exit 2
store() { q "$U_OLTP" -c "CREATE TABLE $1 AS SELECT * FROM unnest(ARRAY[ROW($2)]) AS (amount numeric(5, 2))" && [ "$(q "$U_OLTP" -c "TABLE $1")" = $2 ] || exit 2; }
COMMANDS=(checkpoint "backup $DIR/backup" verify)
store control 1.23; for it in "${COMMANDS[@]}"; do tm $it >"$DIR/told" 2>&1 || { cat "$DIR/told"; exit 2; }; done
store odd 1.234; echo "the analytic endpoint: $(ask "$U_OLAP" "TABLE odd")"
for it in "${COMMANDS[@]}"; do tm $it >"$DIR/told" 2>&1 || bad "${it%% *}: $(tail -n 1 "$DIR/told")"; done
exit $FAILED
