#!/bin/bash
# Bug: B239
# State: mended
# CI: no
# P123: `--follow` names whatever is in the way before it begins. It takes a GIN index on a wrapper of to_tsvector.
# After one plain INSERT, under the same settings, every `cutover` refuses that index, since only 1,000 rows decide whether it is looked up.
# Cases: TITLE=product, TITLE=shoes
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0
q "$SOURCE/postgres" -c "CREATE DATABASE shop" && q "$SOURCE/shop" -c "CREATE TABLE items (id serial PRIMARY KEY, title text);
    INSERT INTO items (title) SELECT 'product ' || n FROM generate_series(1, 1100) n;
    CREATE FUNCTION words(text) RETURNS tsvector IMMUTABLE LANGUAGE sql AS 'SELECT to_tsvector(\$1)';
    CREATE INDEX by_words ON items USING gin (words(title))" && follow shop || exit 2
q "$SOURCE/shop" -c "INSERT INTO items (title) VALUES ('${TITLE:-shoes}')" || exit 2
tm cutover "$SOURCE/shop" && exit 0
bad "the cutover refuses a sound index"
echo "As it advises:"; q "$SOURCE/shop" -c "ALTER FUNCTION words SET default_text_search_config = english" -c "REINDEX INDEX by_words"; tm cutover "$SOURCE/shop"
exit "$FAILED"
