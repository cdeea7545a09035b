#!/bin/bash
# Bug: S24
# State: mended
# Needs: release 2422e60
# S24. An ordinary role's session logs in to $OLD (2422e60), and lives through an upgrade. It gets a new backend while its role is a superuser.
# After NOSUPERUSER it must not be able to SET SESSION AUTHORIZATION.
. "$(dirname "$0")/../lib.sh"
[ -x "${OLD:-}" ] || { echo "set OLD to the program of 2422e60"; exit 2; }
NEW=$BIN BIN=$OLD; up --own-backends 0 --query-nodes 0; role; BIN=$NEW
got=$(q "$U_OLTP" -v VERBOSITY=verbose -c "SELECT 1" -c "\\! psql -Xq '$OLTP' -c 'ALTER ROLE u SUPERUSER' && '$BIN' restart --dir '$DIR/c' 2>/dev/null && echo restarted" \
    -c "SELECT 2" -c "\\! psql -Xq '$OLTP' -c 'ALTER ROLE u NOSUPERUSER'" -c "SET SESSION AUTHORIZATION postgres" -c "SELECT 3" 2>&1 | paste -sd' ')
echo "$got"; [[ $got == "1 restarted 2 "* ]] || exit 2
[[ $got == *42501* ]] || bad "the session became the superuser"
exit $FAILED
