#!/usr/bin/env bash
# Bug: S29
# State: mended
# Promised: `cutover` brings the roles up to date, or stops and names what differs.
# A move is begun anew, as the manual asks after a change of a column. A role that the source dropped during the first attempt
# is in neither of the second's lists, so it is not compared. It logs in and reads the moved database.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up; AT=${OLTP#*@}; AT=${AT%/*}
q "$SOURCE/postgres" -c "CREATE ROLE staff; CREATE ROLE early LOGIN PASSWORD 'p' IN ROLE staff; CREATE ROLE late LOGIN PASSWORD 'p' IN ROLE staff" -c "CREATE DATABASE shop" &&
    q "$SOURCE/shop" -c "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); GRANT ALL ON t TO staff" && follow shop || exit 2
q "$SOURCE/shop" -c "DROP ROLE early; ALTER TABLE t ADD note text NOT NULL DEFAULT ''" || exit 2; wait "$FOLLOWER"
tm import --abandon "$SOURCE/shop" && q "$OLTP" -c "DROP DATABASE shop WITH (FORCE)" && follow shop && q "$SOURCE/shop" -c "DROP ROLE late" || exit 2
cat "$DIR/follow.log"; tm cutover "$SOURCE/shop" >"$DIR/told" 2>&1 || { grep early "$DIR/told" && exit 0; exit 2; }; cat "$DIR/told"
q "postgresql://late:p@$AT/shop" -c "TABLE t" && exit 2; echo "control: a role that was dropped during the second attempt is gone"
q "postgresql://early:p@$AT/shop" -c "DELETE FROM t RETURNING id" && bad "a role that the source has dropped logs in and deletes rows"
exit $FAILED
