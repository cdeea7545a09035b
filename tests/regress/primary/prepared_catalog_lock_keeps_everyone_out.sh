#!/bin/bash
# Bug: C9
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# "A cluster can always boot, and its operator can always get in." A superuser's prepared transaction that holds an exclusive lock
# on a catalog that logins read outlives every failover and restart, so nobody can log in to roll it back. Stock PostgreSQL blocks
# too, but there its file in pg_twophase can be removed. Right: PREPARE is refused, or the superuser gets in. CONTROL=1 locks a table.
up
q "$OLTP" -c "CREATE TABLE t (a int)" || exit 2
psql -Xq "$OLTP" -c "BEGIN; LOCK $([ -n "${CONTROL:-}" ] && echo t || echo pg_authid); PREPARE TRANSACTION 'x'"
timeout 30 "$BIN" handover --dir "$DIR/c" >/dev/null 2>&1
direct=$(st "[x['url'] for x in n.values() if x['state'] == 'leading'][0]") || exit 2
end=$((SECONDS + 60))
until answer=$(PGCONNECT_TIMEOUT=15 psql -XqAt "$direct" -c "SELECT 1" 2>&1) || [ $SECONDS -gt $end ]; do sleep 1; done
if [ "$answer" = 1 ]; then echo "the superuser gets in"
else head -n 1 <<<"$answer"; bad "the superuser cannot log in to the new primary; the status says: $(tm status | tail -n 1)"; fi
tm down --now >/dev/null 2>&1
exit $FAILED
