#!/usr/bin/env bash
# Bug: B172
# State: mended
# CI: no
# Promised: `import` brings a database in, but for the unusual schemas that its LIMITS.md lists (P204).
# It loads rows in UTC, whatever time zone the database has stored. So a plain check on a timestamp's day or hour fails,
# and the database cannot be moved, though pg_dump and psql move it. --follow runs the same checks in the database's zone.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
make() { q $SOURCE/postgres -c "CREATE DATABASE $1" -c "ALTER DATABASE $1 SET timezone = '$2'" && q $SOURCE/$1 -c "
    CREATE TABLE daily (day timestamptz PRIMARY KEY CHECK (day = date_trunc('day', day))); INSERT INTO daily VALUES ('2026-03-01')" || exit 2; }
make control UTC; tm import $SOURCE/control >/dev/null 2>&1 || exit 2
make dumped America/New_York; "$PGBIN/pg_dump" --create $SOURCE/dumped | q "$OLTP" >/dev/null || exit 2
echo "controls: it imports such a database in UTC, and pg_dump moves one in New York"
make shop America/New_York; tm import $SOURCE/shop >"$DIR/told" 2>&1 || bad "$(tail -n 1 "$DIR/told")"
exit $FAILED
