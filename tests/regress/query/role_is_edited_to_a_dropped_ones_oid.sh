#!/bin/bash
# Bug: K18
# State: open
# A role whose OID a superuser has edited to a dropped one's reads that one's dropped table in the past. The control is the read before the edit.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
# shellcheck disable=SC2119
up
q "$OLTP" -c "CREATE ROLE gone; CREATE TABLE t AS SELECT 'SECRET' AS w; ALTER TABLE t OWNER TO gone" || exit 2
READ="SET tidemark.read_at = '$(q "$OLAP" -c "SELECT tidemark_position()")'; TABLE t;" OID=$(q "$OLTP" -c "SELECT 'gone'::regrole::oid")
role; q "$OLTP" -c "DROP TABLE t; DROP ROLE gone" || exit 2
[[ $(answer "$U_OLAP" "$READ") == *42501 ]] || exit 2
q "$OLTP" -c "UPDATE pg_authid SET oid = $OID WHERE rolname = 'u'" || exit 2
[[ $(answer "$U_OLAP" "$READ") != *SECRET* ]] || bad "the new role reads the old one's table"
exit $FAILED
