#!/bin/bash
# Bug: W178
# State: mended
# W156, W59. A prepared statement is analysed anew after TRUNCATE, and PostgreSQL then keeps that time zone for its literals.
# Back in the first zone the engine refuses it, but the row store answers, as it compares only with the zone of the PREPARE. The control has no TRUNCATE in between.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/same.sh"
up
start="SET TIME ZONE UTC; CREATE TEMP TABLE w (at timestamptz); PREPARE s AS SELECT count(*) FROM w WHERE at >= '2024-01-01'; EXECUTE s;"
fill="INSERT INTO w VALUES ('2023-12-31 20:00+00');"
same control "$start $fill SET TIME ZONE 'Asia/Tokyo'; SET TIME ZONE UTC; EXECUTE s"
same "there and back" "$start SET TIME ZONE 'Asia/Tokyo'; TRUNCATE w; $fill EXECUTE s; SET TIME ZONE UTC; EXECUTE s"
exit $FAILED
