#!/bin/bash
# Bug: K18
# State: mended
# Promised: what has been dropped is read in the past only by its owner then, and by superusers.
# The counter of OIDs wraps, and a role or a view gets a dropped one's OID. It is then taken for that one at an earlier position.
# The control is the same read before the OID is used again. Needs cc and PostgreSQL 15's headers.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
cc -O2 -shared -fPIC -I/usr/include/postgresql/15/server -o "$DIR/oids.so" "$(dirname "$0")/../lib/oids.c" || exit 2
up --set autovacuum=off; role
q "$OLTP" -c "CREATE FUNCTION next_oid_is(oid) RETURNS void LANGUAGE c AS '$DIR/oids.so', 'skip_oids_until'" -c "CREATE TABLE open AS SELECT 42 n; GRANT SELECT ON open TO u" || exit 2
run() { local all=() it; for it; do all+=(-c "$it"); done; q "$OLTP" "${all[@]}" >/dev/null || exit 2; }
now() { q "$OLAP" -c "SET tidemark.max_wait = '60s'" -c "SELECT tidemark_position()"; }
read_at() { answer "$1" "SET tidemark.max_wait = '60s'; SET tidemark.read_at = '$2'; $3;"; }
LAP="SELECT next_oid_is(4294967295), lo_unlink(lo_create(0)), lo_unlink(lo_create(0))"
# reuse OID MAKE DROP MAKE_AGAIN FIND READ [READER]
reuse() { local at reader=${7:-$U_OLAP}
    run "SELECT next_oid_is($1)" "$2" "SELECT next_oid_is($1 + 20000)" "CREATE TABLE later_$1 ()"; at=$(now)
    run "$3" "VACUUM pg_authid, pg_namespace, pg_class"
    [[ $(read_at "$U_OLAP" "$at" "$6") == *42501 && $(read_at "$U_OLAP" "$at" "TABLE open") == *42 ]] || { echo "the control failed: $2"; exit 2; }
    run "$LAP" "SELECT next_oid_is($1)" "$4"
    [ "$(q "$OLTP" -c "SELECT $5::oid")" = "$1" ] || { echo "$5 has another OID"; exit 2; }
    [[ $(read_at "$reader" "$at" "$6") == *42501 ]] || bad "$5 is taken for the one that had its OID"
    [[ $(read_at "$OLAP" "$at" "$6") == *SECRET ]] || bad "$5: a superuser cannot read the past"
}
# The new role even has the old one's name.
reuse 100000 "CREATE ROLE v; CREATE TABLE t AS SELECT 'SECRET' AS w; ALTER TABLE t OWNER TO v" "DROP TABLE t; DROP ROLE v" \
    "CREATE ROLE v LOGIN PASSWORD 'p'" "'v'::regrole" "TABLE t" "postgresql://v:p@${OLAP#*@}"
# These two begin on a later lap, and a whole one passes.
run "CREATE TABLE hidden AS SELECT 'SECRET' AS w"
reuse 200000 "CREATE VIEW shown AS TABLE hidden" "DROP VIEW shown" "CREATE VIEW shown AS TABLE hidden; GRANT SELECT ON shown TO u" "'shown'::regclass" "TABLE shown"
reuse 300000 "CREATE ROLE w; CREATE TABLE t AS SELECT 'SECRET' AS w; ALTER TABLE t OWNER TO w" "DROP TABLE t; DROP ROLE w" \
    "CREATE ROLE heirs; GRANT heirs TO u" "'heirs'::regrole" "TABLE t"

# A later position stays open to all.
run "SELECT next_oid_is(400000)" "CREATE TABLE last ()"; AT=$(now); run "CREATE ROLE newest"
[[ $(read_at "$U_OLAP" "$AT" "TABLE open") == *42 ]] || bad "a position after the wrap is refused"
exit $FAILED
