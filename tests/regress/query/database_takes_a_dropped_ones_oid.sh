#!/bin/bash
# Bug: K18
# State: mended
# CI: no
# K18. A database is given a dropped one's OID, and its owner gets into that one in the past.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
# shellcheck disable=SC2119
up
role
q "$OLTP" -c "CREATE DATABASE closed OID 50000" -c "REVOKE CONNECT ON DATABASE closed FROM PUBLIC" &&
    q "${OLTP%/*}/closed" -c "CREATE TABLE t AS SELECT 'SECRET' AS w; ALTER TABLE t OWNER TO pg_database_owner" || exit 2
AT=$(q "$OLAP" -c "SELECT tidemark_position()")
q "$OLTP" -c "DROP DATABASE closed (FORCE)" && q "$OLTP" -c "CREATE DATABASE own OID 50000 OWNER u" || exit 2
[ "$(q "${U_OLAP%/*}/own" -c "SELECT 1")" = 1 ] || exit 2
[[ $(answer "${U_OLAP%/*}/own" "SET tidemark.read_at = '$AT'; TABLE t;") != *SECRET* ]] || bad "the new database's owner reads the old one"
[ "$(PGOPTIONS="-c tidemark.read_at=$AT" q "${OLAP%/*}/closed" -c "TABLE t")" = SECRET ] || bad "a superuser cannot read the old one"
exit $FAILED
