#!/bin/bash
# Bug: W190
# State: mended
# A prepared statement's literals keep the zone of PostgreSQL's last analysis (W178). The row store compares with only one earlier zone. If the first
# differs from the present one and reads the literal alike, the last analysis's is not tried. The control stays in the first zone.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/same.sh"
up
q "$OLTP" -c "CREATE TABLE event AS SELECT timestamptz '2024-01-01 00:00+00' + i * interval '1 hour' AS at, 'aa' AS words FROM generate_series(-20, 20) i" || exit 2
# Only the row store knows a back reference.
START="SET TIME ZONE 'UTC'; CREATE TEMP TABLE work AS SELECT 1 AS n;
    PREPARE p AS SELECT count(*) FROM work, event WHERE at >= '2024-01-01' AND words ~ '(a)\\1';"
AGAIN="TRUNCATE work; INSERT INTO work VALUES (1);"
same control "$START $AGAIN EXECUTE p"
last() { psql -XqAt -v VERBOSITY=sqlstate "$1" <<<"$START SET TIME ZONE 'Asia/Tokyo'; $AGAIN EXECUTE p; SET TIME ZONE 'Europe/London'; EXECUTE p" 2>&1 | tail -n 1; }
right=$(last "$OLTP"); got=$(last "$OLAP")
[[ $got == "$right" || $got == *0A000 ]] || bad "PostgreSQL counts $right, and analysts $got"
exit $FAILED
