#!/bin/bash
# Bug: W130
# State: mended
# W61 rest. Promised: stored settings apply to each later login, and analysts get PostgreSQL's answer (P34, P181).
# After a reload of a DateStyle that names only the format, new sessions read 01/02/2024 as February on the primary, and as January on the analytic endpoint.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up
style() { q "$OLTP" -c "ALTER SYSTEM SET DateStyle = '$1'" -c "SELECT pg_reload_conf(), pg_sleep(2)" >/dev/null || exit 2; }
q "$OLTP" -c "CREATE TABLE sale (day date, amount int); INSERT INTO sale VALUES ('2024-01-02', 10), ('2024-02-01', 500)" || exit 2
ASK="SELECT amount FROM sale WHERE day = '01/02/2024'"
style 'SQL, DMY'; control 500 "$ASK"
style ISO; check "$(ask "$OLTP" "$ASK")" "$ASK"
exit $FAILED
