#!/bin/bash
# Bug: W126
# State: mended
# W42 rest. Promised: `import` fails, naming the index, if its entries would differ (P206).
# A GIN index on a function that goes by the writer's stored setting is built under another. The import succeeds, and the application's search finds nothing.
# In the control the setting is the database's.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up; stock; q $SOURCE/postgres -c "CREATE ROLE app LOGIN PASSWORD 'p'" || exit 2
count() { ask "postgresql://app:p@${1#*@}" "SET enable_seqscan = off" "SELECT count(*) FROM note WHERE words(body) @@ to_tsquery('Häuser')"; }
move() { q $SOURCE/postgres -c "CREATE DATABASE $1 OWNER app" -c "ALTER $2 SET default_text_search_config = german" &&
    q "postgresql://app@${SOURCE#*@}/$1" -c "CREATE TABLE note AS SELECT 'Häuser' AS body;
        CREATE FUNCTION words(text) RETURNS tsvector IMMUTABLE LANGUAGE sql AS 'SELECT to_tsvector(\$1)'; CREATE INDEX search ON note USING gin (words(body))" &&
    [ "$(count $SOURCE/$1)" = 1 ] || exit 2; tm import $SOURCE/$1 >"$DIR/told" 2>&1; }
move control "DATABASE control" && [ "$(count $COPY/control)" = 1 ] || exit 2
move shop "ROLE app IN DATABASE shop" || { grep search "$DIR/told" && exit 0; exit 2; }
cat "$DIR/told"; got=$(count $COPY/shop); [ "$got" = 1 ] || bad "the source finds 1 row, and the copy $got"
exit $FAILED
