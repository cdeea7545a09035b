#!/bin/bash
# Bug: S29
# State: mended
# S29. An earlier release has imported a role, which the source then drops. The cutover of a later move must name it, and no role of the cluster's own.
# Such a release differs only in leaving no note of a role's origin, so this deletes the notes. ALTERED=1 also changes the role in the cluster.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0; AT=${OLTP#*@}; AT=${AT%/*}
q "$SOURCE/postgres" -c "CREATE ROLE staff; CREATE ROLE early LOGIN PASSWORD 'p'" -c "CREATE DATABASE shop" &&
    q "$SOURCE/shop" -c "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); GRANT ALL ON t TO staff, PUBLIC" && tm import "$SOURCE/shop" &&
    q "$OLTP" -c "DELETE FROM pg_shdescription WHERE classoid = 'pg_auth_members'::regclass" -c "DROP DATABASE shop WITH (FORCE)" \
        -c "CREATE ROLE analyst LOGIN IN ROLE staff" -c "${ALTERED:+ALTER ROLE early CONNECTION LIMIT 5}" &&
    q "$SOURCE/shop" -c "DROP ROLE early" && follow shop || exit 2
if tm cutover "$SOURCE/shop" >"$DIR/told" 2>&1; then
    # Once altered, it is like a role that the operator made, and so can only be listed with those.
    [ -n "${ALTERED:-}" ] && grep 'can log in to the copy, and the source has none of them: analyst, early\.' "$DIR/told" && exit 0
    q "postgresql://early:p@$AT/shop" -c "DELETE FROM t RETURNING id" && bad "a role that the source has dropped logs in and deletes rows"
else
    grep early "$DIR/told" || exit 2
    q "$OLTP" -c "DROP ROLE early" && tm cutover "$SOURCE/shop" || bad "a role of the cluster's own stops the cutover"
fi
exit $FAILED
