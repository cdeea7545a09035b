#!/bin/bash
# Bug: B167
# State: mended
# CI: no
# Promised: logins are PostgreSQL's (P61), and the operator can always get in (P50).
# Happens: PostgreSQL passes over a stored `role` that the login cannot take, with a warning. The analytic endpoint refuses the login.
# After that role is renamed or dropped it refuses the superuser too.
. "$(dirname "$0")/../lib.sh"
up; role
q "$OLTP" -c "CREATE ROLE app_owner; CREATE TABLE t AS SELECT 1 x" || exit 2
[ "$(q "$U_OLAP" -c "SELECT current_user")" = u ] && tm verify >/dev/null 2>&1 || exit 2
check() { [ "$(q "$2" -c "SELECT current_user" 2>/dev/null)" = "$1" ] || exit 2
    got=$(q "$3" -c "SELECT current_user" 2>&1 | tail -1); [ "$got" = "$1" ] || bad "expected $1, got $got"; }
q "$OLTP" -c "ALTER DATABASE postgres SET role = app_owner" || exit 2
check u "$U_OLTP" "$U_OLAP"
q "$OLTP" -c "SET ROLE NONE" -c "ALTER ROLE app_owner RENAME TO owner" || exit 2
check postgres "$OLTP" "$OLAP"
got=$(tm verify 2>&1) || bad "verify: $got"
exit $FAILED
