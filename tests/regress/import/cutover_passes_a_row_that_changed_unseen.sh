#!/bin/bash
# Bug: W422 W423
# State: mended
# Cases: HOW=role, HOW=parent, HOW=control
# Promised: writers are let in only once every row has been shown equal. What happens: an earlier comparison still counts, though the row now differs.
# role: the source renames a role that a regrole names. The cutover drops the old role and makes the new, and the copy's value is a number that names nothing.
# parent: a superuser deletes a row of the copy through a passing parent with no columns, which fires no trigger and changes no seal. The control does neither, and must be let through.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/moving.sh"
stock 15; up --query-nodes 0; COPY=${OLTP%/*}/shop
q "$SOURCE/postgres" -c "CREATE ROLE ann" -c "CREATE DATABASE shop" &&
    q "$SOURCE/shop" -c "CREATE TABLE t (id int PRIMARY KEY, author regrole); INSERT INTO t VALUES (1, 'ann')" && follow shop || exit 2
case ${HOW:=role} in
    role) q "$SOURCE/shop" -c "ALTER ROLE ann RENAME TO anna" ;;
    parent) q "$COPY" -c "CREATE TABLE above (); ALTER TABLE t INHERIT above; DELETE FROM above; ALTER TABLE t NO INHERIT above; DROP TABLE above" ;;
esac || exit 2
if [ "$HOW" = control ]; then tm cutover "$SOURCE/shop" || exit 2
else is_refused_with "the copy of public.t differs" tm cutover "$SOURCE/shop" && exit 0; fi
theirs=$(q "$SOURCE/shop" -c "TABLE t"); ours=$(q "$COPY" -c "TABLE t")
[ "$theirs" = "$ours" ] || bad "the cutover has passed. The source has '$theirs', and the copy '$ours'"
exit $FAILED
