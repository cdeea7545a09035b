#!/bin/bash
# Bug: W708
# State: mended
# Promised: by default a query includes every commit that was acknowledged before it began (P6).
# What happens: a database's owner, who is no superuser, can now store a position for the database. Every other role's analytic queries, a superuser's
# too, then read the past with no message. 6473b158 refused that with 42501. The control: the same query before.
. "$(dirname "$0")/../lib.sh"
up; role
q "$OLTP" -c "CREATE DATABASE shop OWNER u" -c '\c shop' -c "CREATE TABLE audit AS SELECT 1 n" >/dev/null || exit 2
BEFORE=$(q "$OLTP" -c "SELECT pg_current_wal_lsn()"); q "${OLTP%/*}/shop" -c "INSERT INTO audit VALUES (2)" || exit 2
count() { q "${OLAP%/*}/shop" -c "SELECT count(*) FROM audit" 2>&1; }
[ "$(count)" = 2 ] || exit 2
q "$U_OLTP" -c "ALTER DATABASE shop SET tidemark.read_at = '$BEFORE'"
[ "$(count)" != 1 ] || bad "the superuser sees 1 row of its own table's 2, and no message"
exit $FAILED
