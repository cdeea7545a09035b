#!/bin/bash
# Bug: C14
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# C14. docs/security.md: 53400 once all databases together have three quarters of tidemark.all_definitions_limit.
# A new primary took a database for empty if it could not count it, as while its owner renames it. LOCK=0 is the control.
up --set tidemark.all_definitions_limit=26MB; role
q "$OLTP" -c "ALTER ROLE u CREATEDB; CREATE SCHEMA u AUTHORIZATION u" -c "CREATE DATABASE first OWNER u" || exit 2
# 11 MB of the 19.5 MB.
fill="DO \$\$ BEGIN FOR i IN 1..800 LOOP EXECUTE format('CREATE FUNCTION f%s(%sint) RETURNS int RETURN 1', i, repeat('int, ', 99)); END LOOP; END \$\$"
q "${U_OLTP%/*}/first" -c "$fill" || exit 2
tm handover >/dev/null || exit 2
coproc HOLDER { q "$U_OLTP"; }
[ "${LOCK:-1}" = 0 ] || echo "BEGIN; ALTER DATABASE first RENAME TO second;" >&"${HOLDER[1]}"
echo "SELECT 'done';" >&"${HOLDER[1]}"; read -rt 60 -u "${HOLDER[0]}" || exit 2
if error=$(q "$U_OLTP" -c "$fill" 2>&1); then bad "the role has 22 MB of definitions"
else echo "$error"; [[ $error == *"too many definitions"* ]] || exit 2; fi
exit $FAILED
