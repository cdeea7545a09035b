#!/bin/bash
# Bug: W130
# State: mended
# W130. Promised: analysts get PostgreSQL's answer (P34). ALTER SYSTEM takes effect at a reload, by the function or a signal, or at a start.
# The engine and the row store are asked. POSTGRES=18 tries that version.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up --postgres "${POSTGRES:-15}" --set timezone=UTC
HOUR="extract(hour FROM timestamptz '2024-01-01 00:00Z')"
q "$OLTP" -c "CREATE FUNCTION hour_there() RETURNS int STABLE LANGUAGE plpgsql AS \$\$ BEGIN RETURN $HOUR; END \$\$" || exit 2
hours() { echo "$(ask "$OLTP" "SELECT $HOUR") $(ask "$OLAP" "SELECT $HOUR" "SELECT hour_there()")"; }
by_function() { q "$OLTP" -c "SELECT pg_reload_conf()"; }
by_handover() { tm handover; }
by_signal() { kill -HUP "$(head -qn 1 "$(st "[x['dir'] for x in n.values() if x['state'] == 'leading'][0]")"/pgdata-*/postmaster.pid)"; }
hour=0
for reload in by_function by_signal by_handover by_function; do
    q "$OLTP" -c "ALTER SYSTEM SET timezone = 'Etc/GMT-$((hour + 1))'" -c "ALTER SYSTEM SET work_mem = '$((hour + 5))MB'" || exit 2
    [ "$(hours)" = "$hour $hour $hour" ] || bad "before $reload: $(hours), expected $hour"
    $reload >/dev/null 2>&1 || exit 2; hour=$((hour + 1)); end=$((SECONDS + 30))
    until [ "$(hours)" = "$hour $hour $hour" ]; do [ $SECONDS -lt $end ] && sleep 0.2 || { bad "after $reload: $(hours), expected $hour"; break; }; done
done
exit $FAILED
