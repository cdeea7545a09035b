#!/bin/bash
# Bug: B258
# State: mended
# CI: no
# B258. A sound GIN index, whose function names its text search configuration by an argument. The source has gin_fuzzy_search_limit, so lookups
# of common words give only some rows, and the import says that the function is not immutable. Control: LIMIT=0.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0
q "$SOURCE/postgres" -c "CREATE DATABASE shop" -c "ALTER DATABASE shop SET gin_fuzzy_search_limit = ${LIMIT:-5000}" && q "$SOURCE/shop" <<'SQL' || exit 2
CREATE FUNCTION words(language regconfig, body text) RETURNS tsvector IMMUTABLE LANGUAGE sql AS 'SELECT to_tsvector(language, body)';
CREATE TABLE ads AS SELECT n AS id, 'red house ' || n % 100 AS body FROM generate_series(1, 20000) n;
CREATE INDEX by_words ON ads USING gin (words('english', body));
SQL
tm import "$SOURCE/shop" >"$DIR/told" 2>&1 || { grep by_words "$DIR/told" || exit 2; bad "a sound index is refused"; }
exit "$FAILED"
