#!/bin/bash
# Bug: W182
# State: mended
# W178. PostgreSQL reads a prepared statement's literals anew after a change of the search path, or the first temporary table, and keeps that reading.
# If only the row store can run the statement, that reading is not noted: back in the first time zone, it counts other rows than PostgreSQL.
# The control stays in the first zone.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/compare.sh"
up
q "$OLTP" -c "CREATE TABLE event AS SELECT timestamptz '2024-01-01 00:00+00' + i * interval '1 hour' AS at, 'cats' AS words FROM generate_series(-20, 20) i" || exit 2
last() { answer "$1" "SET TIME ZONE 'UTC'; PREPARE p AS SELECT count(to_tsvector(words)) FROM event WHERE at >= '2024-01-01'; EXECUTE p;
    SET TIME ZONE '${3:-Asia/Tokyo}'; $2; EXECUTE p; SET TIME ZONE 'UTC'; EXECUTE p;" | tail -n 1; }
[[ $(last "$OLTP" "" UTC) == 21 && $(last "$OLAP" "" UTC) == 21 ]] || exit 2
for change in "" "CREATE TEMP TABLE work (n int)" "SET search_path = pg_catalog, public"; do
    right=$(last "$OLTP" "$change"); got=$(last "$OLAP" "$change")
    [[ $got == "$right" || $got == *0A000* ]] || bad "$change: PostgreSQL $right, analysts $got"
done
exit $FAILED
