#!/bin/bash
# Bug: C11
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"; up; role
# "What a role without grants does costs it its statement or its session", and no client gets an internal error. A statement that has
# timed out unwinds from its next allocation. If that is inside the time zone library's lock, the lock is poisoned for good: from then on
# every use of a named zone fails for everybody, also at login (JDBC always sends one), while the status says that all is well.
"$PY" - "$U_OLAP" <<'PYTHON' || exit 2
import sys, zoneinfo, psycopg
zones = sorted(it for it in zoneinfo.available_timezones() if '/' in it and it.replace('/', '').replace('_', '').isalpha())
array = ','.join(f'"2020-01-01 12:00 {it}"' for it in zones)
session = psycopg.connect(sys.argv[1], autocommit=True).pgconn
for ms in range(1, 200):
    session.exec_(b'SET statement_timeout = %d' % ms)
    error = session.exec_(f"SELECT cardinality('{{{array}}}'::timestamptz[])".encode()).error_message.decode().strip()
    if 'timeout' not in error: break
print(f'u asked {ms} times with a timeout of 1 to {ms} ms, and last got: {error or "the answer"}')
PYTHON
sleep 2
q "$OLAP" -c "SELECT now() AT TIME ZONE 'Europe/Paris'" >/dev/null 2>"$DIR/err" || bad "the superuser's AT TIME ZONE: $(head -n 1 "$DIR/err")"
PGTZ=America/New_York q "$OLAP" -c SELECT >/dev/null 2>"$DIR/err" || bad "a login with a time zone: $(head -n 1 "$DIR/err" | tail -c 70)"
grep -a -m1 -A1 panicked "$DIR/c/logs/query-1.log" | tail -c 130; tm status | tail -n 1
exit $FAILED
