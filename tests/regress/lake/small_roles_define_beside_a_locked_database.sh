#!/bin/bash
# Bug: C14
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# What is left of C14. docs/security.md: roles that have little can go on up to tidemark.all_definitions_limit, and no further.
# For them a database that a new primary cannot count is still empty, and one who may create roles has many. LOCK=0 is the control.
up --set tidemark.all_definitions_limit=26MB; role
q "$OLTP" -c "ALTER ROLE u CREATEDB CREATEROLE; GRANT ALL ON SCHEMA public TO PUBLIC" -c "CREATE DATABASE first OWNER u" || exit 2
define="EXECUTE format('CREATE FUNCTION f%s(%sint) RETURNS int RETURN 1', i, repeat('int, ', 99))"
q "${U_OLTP%/*}/first" -c "DO \$\$ BEGIN FOR i IN 1..800 LOOP $define; END LOOP; END \$\$" || exit 2
tm handover >/dev/null || exit 2
coproc HOLDER { q "$U_OLTP"; }
[ "${LOCK:-1}" = 0 ] || echo "BEGIN; ALTER DATABASE first RENAME TO second;" >&"${HOLDER[1]}"
echo "SELECT 'done';" >&"${HOLDER[1]}"; read -rt 60 -u "${HOLDER[0]}" || exit 2
if error=$(q "$U_OLTP" -c "DO \$\$ BEGIN FOR r IN 1..70 LOOP
    EXECUTE format('CREATE ROLE r%s ROLE u; SET LOCAL ROLE r%1\$s', r);
    FOR i IN 14 * r..14 * r + 13 LOOP $define; END LOOP;
    COMMIT; END LOOP; END \$\$" 2>&1); then bad "all databases together have 27.5 MB of definitions"
else echo "$error"; [[ $error == *"too many definitions"* ]] || exit 2; fi
exit $FAILED
