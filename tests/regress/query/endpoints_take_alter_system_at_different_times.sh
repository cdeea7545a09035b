#!/bin/bash
# Bug: W130
# State: mended
# Near W61 rest. Promised: analysts get PostgreSQL's answer (P34).
# The primary takes ALTER SYSTEM at a reload, in all sessions. The analytic endpoint takes it at once, and only in new ones.
# So a pool's open session keeps the old time zone for good, and puts a sale on another day. New sessions after the reload are the control.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up; q "$OLTP" -c "ALTER SYSTEM SET timezone = 'UTC'" -c "SELECT pg_reload_conf(), pg_sleep(2)" -c "CREATE TABLE sale AS SELECT timestamptz '2024-01-01 20:00+00' AS at" >/dev/null || exit 2
open rows "$OLTP"; open columns "$OLAP"; ASK="SELECT at::date FROM sale"
q "$OLTP" -c "ALTER SYSTEM SET timezone = 'Asia/Tokyo'" || exit 2
check "$(ask "$OLTP" "$ASK")" "$ASK"
q "$OLTP" -c "SELECT pg_reload_conf(), pg_sleep(2)" >/dev/null; control 2024-01-02 "$ASK"
[ "$(tell rows "$ASK")" = 2024-01-02 ] || exit 2
[ "$(tell columns "$ASK")" != 2024-01-01 ] || bad "after the reload, an open session has 2024-01-01; expected 2024-01-02"
exit $FAILED
