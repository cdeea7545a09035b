#!/bin/bash
# Bug: W200
# State: mended
# crates/olap/sql/LIMITS.md: a prepared statement's literals keep their time zone and DateStyle, or it is refused (P34). One in a ROW() that is cast to
# a composite is read anew at each run, with no DDL at all. 2fa8cb02 refused the two queries that the row store runs. Control: the literal has its own cast.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/same.sh"
up
q "$OLTP" -c "CREATE TYPE mark AS (at timestamptz, n int); CREATE TYPE due AS (day date); CREATE TABLE event WITH (autovacuum_enabled = off) AS
    SELECT ROW(timestamptz '2024-01-01 00:00+00' + i * interval '1 hour', 1)::mark AS mark, 'aa' AS words FROM generate_series(-20, 20) i" || exit 2
twice() { echo "SET TIME ZONE 'UTC'; PREPARE p AS SELECT count(*) FROM event WHERE $1; EXECUTE p; SET TIME ZONE '${2:-Asia/Tokyo}'; EXECUTE p"; }
SWAP="ALTER TYPE mood RENAME VALUE 'calm' TO 'x'; ALTER TYPE mood RENAME VALUE 'wild' TO 'calm'; ALTER TYPE mood RENAME VALUE 'x' TO 'wild'"
# Only the row store knows a back reference.
ROWS="words ~ '(a)\\1'"
same control "$(twice "mark >= ROW('2024-01-01', 0)::mark AND $ROWS" UTC)"
same "with its own cast" "$(twice "mark >= ROW('2024-01-01'::timestamptz, 0)::mark AND $ROWS")"; [ $FAILED = 0 ] || exit 2
q "$OLTP" -c "CREATE TYPE term AS (days interval day)" && same "a field's modifier" "SELECT ROW('5')::term"
same "the engine" "$(twice "mark >= ROW('2024-01-01', 0)::mark")"
same "the row store" "$(twice "mark >= ROW('2024-01-01', 0)::mark AND $ROWS")"
same "DateStyle in the row store" "SET datestyle = 'ISO, MDY'; PREPARE p AS SELECT DISTINCT ROW('01/02/2024')::due FROM event WHERE $ROWS;
    EXECUTE p; SET datestyle = 'ISO, DMY'; EXECUTE p"
q "$OLTP" -c "CREATE TYPE mood AS ENUM ('calm', 'wild'); CREATE TYPE state AS (mood mood); CREATE TABLE moods AS SELECT 'calm'::mood AS it" || exit 2
same "a label that has passed to another value" "PREPARE p AS SELECT (ROW('calm')::state).mood = ANY (SELECT min(it) FROM moods); EXECUTE p;
\\! psql -Xq '$OLTP' -c \"$SWAP\"
EXECUTE p;
\\! psql -Xq '$OLTP' -c \"$SWAP\""
exit $FAILED
