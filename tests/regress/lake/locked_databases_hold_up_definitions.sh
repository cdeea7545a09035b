#!/bin/bash
# Bug: C38
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# C38. docs/security.md: what a role does costs only that role. It keeps 20 of its databases locked, and another's count waited a second for each.
up; role
q "$OLTP" -c "ALTER ROLE u CREATEDB; CREATE ROLE other CREATEDB" || exit 2
for i in {1..20}; do q "$OLTP" -c "CREATE DATABASE d$i OWNER u" || exit 2; done
coproc HOLDER { q "$U_OLTP"; }
echo "BEGIN; $(for i in {1..20}; do echo "ALTER DATABASE d$i RENAME TO e$i;"; done) SELECT 'done';" >&"${HOLDER[1]}"
read -rt 60 -u "${HOLDER[0]}" || exit 2
q "$OLTP" -c "SET ROLE other; SET statement_timeout = '15s'" -c "CREATE DATABASE theirs" || bad "another role cannot make a database"
exit $FAILED
