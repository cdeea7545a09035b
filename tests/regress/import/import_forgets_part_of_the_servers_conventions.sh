#!/usr/bin/env bash
# Bug: W144
# State: mended
# Promised: where the source's server has another time zone or style than the cluster, `import` stores it for the database.
# A database's own DateStyle may name only the style, and take the order of day and month from the server. That order is lost.
# And if the database's own time zone is reset before the cutover, the copy gets the cluster's, not the source server's.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
q "$SOURCE/postgres" -c "ALTER SYSTEM SET datestyle = 'ISO, DMY'" -c "ALTER SYSTEM SET timezone = 'Asia/Tokyo'" && ctl pg restart || exit 2
for db in control styled zoned; do q "$SOURCE/postgres" -c "CREATE DATABASE $db" || exit 2; done
same() { local ask="SELECT '01/02/2024'::date, '2024-01-01 20:00Z'::timestamptz::date" theirs ours
    theirs=$(q "$SOURCE/$1" -c "$ask") && ours=$(q "${OLTP%/*}/$1" -c "$ask") || exit 2
    echo "$1: the source gives $theirs, and the copy $ours"; [ "$theirs" = "$ours" ]; }
tm import "$SOURCE/control" && same control || exit 2
q "$SOURCE/styled" -c "ALTER DATABASE styled SET datestyle = ISO" && tm import "$SOURCE/styled" || exit 2
same styled || bad "day and month have changed places"
q "$SOURCE/zoned" -c "ALTER DATABASE zoned SET timezone = 'Asia/Tokyo'" && follow zoned &&
    q "$SOURCE/zoned" -c "ALTER DATABASE zoned RESET timezone" && tm cutover "$SOURCE/zoned" || exit 2
same zoned || bad "the copy has the cluster's time zone"
exit $FAILED
