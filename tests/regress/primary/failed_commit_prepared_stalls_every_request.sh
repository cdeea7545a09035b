#!/bin/bash
# Bug: C68
# State: mended
# CI: no
# P7, P49, P48. A role with no grants sends COMMIT PREPARED inside a savepoint, gets PostgreSQL's error, and stays idle.
# Its note of a commit under way stays, so every request on the primary waits, past its statement_timeout, until that session moves.
# Cases: HOW=control, HOW=savepoint
. "$(dirname "$0")/../lib.sh"
up --query-nodes 0; role
q "$OLTP" -c "CREATE TABLE t (n int)" || exit 2
mkfifo "$DIR/in"; psql -XqAt "$U_OLTP" <"$DIR/in" >"$DIR/out" 2>&1 &
exec 3>"$DIR/in"; echo "BEGIN;" >&3
[ "${HOW:-savepoint}" = control ] || echo "SAVEPOINT s;" >&3
echo "COMMIT PREPARED 'none';" >&3
for _ in {1..100}; do grep -q ERROR "$DIR/out" && break; sleep 0.1; done; grep ERROR "$DIR/out" || exit 2
for ask in "INSERT INTO t VALUES (1)" "INSERT INTO t VALUES (2)" "SELECT 1"; do
    PGOPTIONS="-c statement_timeout=5s" timeout 12 psql -XqAt "$OLTP" -c "$ask"
    [ $? != 124 ] || bad "the superuser's $ask has no answer in 12 s"
done
echo "ROLLBACK;" >&3; exec 3>&-
timeout 12 psql -XqAt "$OLTP" -c "SELECT 'it answers after the ROLLBACK'"
exit "$FAILED"
