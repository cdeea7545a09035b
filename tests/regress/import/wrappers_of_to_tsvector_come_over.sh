#!/bin/bash
# Bug: W171
# State: mended
# B239 and W171. Indexes on a function that goes by the text search configuration. The odd ones were written under another than the database's,
# in a language that it does not know. The others have the entries that the copy gets, and must come in.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0; export PGCLIENTENCODING=UTF8
q "$SOURCE/postgres" -c "CREATE ROLE app; CREATE ROLE admin" -c "CREATE DATABASE shop OWNER admin" && q "$SOURCE/shop" <<'SQL' || exit 2
CREATE EXTENSION btree_gin; CREATE TEXT SEARCH CONFIGURATION own (COPY = german); ALTER DATABASE shop SET default_text_search_config = 'public.own';
SET default_text_search_config = 'public.own'; GRANT CREATE ON SCHEMA public TO app; SET ROLE app;
CREATE FUNCTION words(text) RETURNS tsvector IMMUTABLE LANGUAGE sql AS 'SELECT to_tsvector($1)';
CREATE TABLE items (id int, title text, body text); INSERT INTO items VALUES (1, 'die Häuser', 'the houses'), (2, NULL, '');
CREATE INDEX by_title ON items USING gin (words(title)); CREATE INDEX by_both ON items USING gin (id, words(body), words(title || body));
SET default_text_search_config = russian; CREATE TABLE books AS SELECT 1 AS id, text 'a' AS code, text 'красные книги' AS title;
CREATE INDEX odd_second ON books USING gin (words(code || 1), words(title)); CREATE INDEX odd_gist ON books USING gist (words(title || ' '));
SQL
for name in odd_second odd_gist; do
    tm import "$SOURCE/shop" >"$DIR/told" 2>&1 && q "$OLTP" -c "DROP DATABASE shop WITH (FORCE)"; tail -n 1 "$DIR/told"
    grep -qw $name "$DIR/told" || bad "$name is not named"; q "$SOURCE/shop" -c "DROP INDEX $name" || exit 2
done
tm import "$SOURCE/shop" || { bad "sound indexes are refused"; exit 1; }
ASK="SET enable_seqscan = off; SELECT id FROM items WHERE words(title) @@ to_tsquery('Haus')"
[ "$(q "${OLTP%/*}/shop" -c "$ASK")" = 1 ] || bad "the copy's index misses the row"
exit "$FAILED"
