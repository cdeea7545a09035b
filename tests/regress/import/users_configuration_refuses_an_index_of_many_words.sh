#!/bin/bash
# Bug: B260
# State: mended
# CI: no
# `import` brings a database in whole (P97). A sound GIN index on a wrapper of to_tsvector is refused if the source has any text search configuration
# of its own, even an unused one, and its distinct words take over 128 kB: they all go into one argument of psql. The control has no such configuration.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0
move() { q "$SOURCE/postgres" -c "CREATE DATABASE $1" && q "$SOURCE/$1" <<SQL || exit 2
$2
CREATE TABLE post AS SELECT 'the cats ' || translate(left(md5(i::text), 8), '0123456789', 'ghijklmnop') AS body FROM generate_series(1, ${WORDS:-20000}) i;
CREATE FUNCTION words(text) RETURNS tsvector IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN to_tsvector(\$1); END';
CREATE INDEX search ON post USING gin (words(body));
SQL
    tm import "$SOURCE/$1" >"$DIR/told" 2>&1; }
move control "" || { cat "$DIR/told"; exit 2; }
move blog "CREATE TEXT SEARCH CONFIGURATION unused (COPY = english);" || { grep -q public.search "$DIR/told" || exit 2; bad "$(tail -n 1 "$DIR/told")"; }
exit "$FAILED"
