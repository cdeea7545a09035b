#!/bin/bash
# Bug: W171
# State: mended
# P206, W126 again. The application's sessions set their text search configuration, and its texts are in Russian.
# simple, english and german make the same words of those, so the index is never looked up. `import` exits 0, and searches miss rows. A refusal would pass.
# Cases: HOW=control, HOW=session
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0
export PGCLIENTENCODING=UTF8; SETTING="SET default_text_search_config = russian"
q "$SOURCE/postgres" -c "CREATE DATABASE shop" || exit 2
[ "${HOW:-session}" != control ] || q "$SOURCE/postgres" -c "ALTER DATABASE shop $SETTING" || exit 2
q "$SOURCE/shop" -c "$SETTING; CREATE TABLE items (id serial PRIMARY KEY, title text);
    CREATE FUNCTION words(text) RETURNS tsvector IMMUTABLE LANGUAGE sql AS 'SELECT to_tsvector(\$1)';
    INSERT INTO items (title) VALUES ('красные книги'); INSERT INTO items (title) SELECT 'новые столы' FROM generate_series(1, 5000);
    CREATE INDEX by_words ON items USING gin (words(title)); ANALYZE" || exit 2
tm import "$SOURCE/shop" >"$DIR/said" 2>&1 || { grep by_words "$DIR/said" && exit 0; cat "$DIR/said"; exit 2; }
ASK="$SETTING; SELECT count(*) FROM items WHERE words(title) @@ to_tsquery('книга')"
there=$(q "$SOURCE/shop" -c "$ASK") && here=$(q "${OLTP%/*}/shop" -c "$ASK") || exit 2
[ "$there" = "$here" ] || bad "the search finds $there rows at the source, and $here in the copy"
exit "$FAILED"
