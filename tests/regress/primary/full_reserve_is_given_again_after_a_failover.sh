#!/bin/bash
# Bug: C14
# State: open
# C14. docs/security.md: roles that have little can go on up to tidemark.all_definitions_limit, and no further.
# They reach it in one database. A new primary finds that one locked, and gives them the reserve again. The control comes before the handover.
. "$(dirname "$0")/../lib.sh"
up --set tidemark.all_definitions_limit=8MB; role
q "$OLTP" -c "CREATE DATABASE first OWNER u" -c "ALTER ROLE u CREATEROLE; GRANT ALL ON SCHEMA public TO PUBLIC" || exit 2
# define URL PREFIX ROLES FUNCTIONS: each new role makes so many of 13 kB, and the first refusal ends it.
define() { q "$1" -c "DO \$\$ BEGIN FOR r IN 1..$3 LOOP
    EXECUTE format('CREATE ROLE $2%s ROLE u; SET LOCAL ROLE $2%1\$s', r);
    FOR i IN 1..$4 LOOP EXECUTE format('CREATE FUNCTION $2%s_%s(%sint) RETURNS int RETURN 1', r, i, repeat('int, ', 99)); END LOOP;
    COMMIT; END LOOP; END \$\$" 2>&1; }
is_refused() { local error; error=$(define "$@"); echo "$2: $error"; [[ $error == *"more than 8 MB"* ]]; }
q "${OLTP%/*}/first" -c "GRANT ALL ON SCHEMA public TO PUBLIC" || exit 2
is_refused "${U_OLTP%/*}/first" filling 200 3 && is_refused "$U_OLTP" control 20 3 || exit 2
tm handover >/dev/null || tm handover >/dev/null || exit 2
coproc HOLDER { psql -XqAt "$OLTP"; }
# The renaming gives up on a database in which vacuum lingers.
for _ in 1 2 3 4 5; do
    echo "BEGIN; ALTER DATABASE first RENAME TO second; \\echo :ERROR" >&"${HOLDER[1]}"
    read -rt 60 -u "${HOLDER[0]}" failed || exit 2
    [ "$failed" = true ] || break
    echo "ROLLBACK;" >&"${HOLDER[1]}"
done
[ "$failed" = false ] || exit 2
if error=$(define "$U_OLTP" beyond 20 3); then bad "60 more functions are defined beyond the limit"
else echo "$error"; [[ $error == *"too many definitions"* ]] || exit 2; fi
exit $FAILED
