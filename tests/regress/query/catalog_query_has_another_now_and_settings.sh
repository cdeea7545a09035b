#!/bin/bash
# Bug: W129
# State: mended
# K10. Promised: PostgreSQL's answer or a clear error (P34), under the session's settings (P119).
# In a query on the catalogs alone, now() moves within a transaction, and pg_settings has a private server's values.
# It also has a setting that was stored after the login, which W93's fix exempts.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up; q "$OLTP" -c "CREATE TABLE one AS SELECT 1" || exit 2
STAMP="SELECT set_config('app.began', now()::text, true)"
is_stable() { ask "$1" BEGIN "$STAMP" "SELECT now()::text = current_setting('app.began') FROM $2 LIMIT 1" | grep -Eq ' t$|0A000'; }
is_stable "$OLTP" pg_class && is_stable "$OLAP" one || exit 2
is_stable "$OLAP" pg_class || bad "now() has two values in one transaction"
check 78848 "SET work_mem = '77MB'" "SELECT setting FROM pg_settings WHERE name = 'work_mem'"
open rows "$OLTP"; open columns "$OLAP"; q "$OLTP" -c "ALTER DATABASE postgres SET app.tenant = 5" || exit 2
ASK="SELECT current_setting('app.tenant', true) FROM"
[ -z "$(tell rows "$ASK pg_class LIMIT 1")$(tell columns "$ASK one")" ] || exit 2
[ "$(tell columns "$ASK pg_class LIMIT 1")" != 5 ] || bad "a setting that the session lacks is 5 in a query on the catalogs"
exit $FAILED
