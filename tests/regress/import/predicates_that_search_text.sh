#!/bin/bash
# Bug: W186
# State: mended
# W186. A predicate's `text @@ text` goes by the writer's configuration, which was French. That index must be named.
# One whose predicate names its configuration must come over, also in an encoding that lacks some languages' stop words.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0
q "$SOURCE/postgres" -c "CREATE DATABASE shop ENCODING LATIN1 LOCALE 'C' TEMPLATE template0" && q "$SOURCE/shop" <<'SQL' || exit 2
SET default_text_search_config = french;
CREATE FUNCTION by_session(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN $1 @@ text 'cheval'; END $$;
CREATE FUNCTION in_french(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN to_tsvector('french', $1) @@ 'cheval'; END $$;
CREATE TABLE ads AS SELECT text 'chevaux' AS body;
CREATE INDEX unsound ON ads USING hash (body) WHERE by_session(body); CREATE INDEX sound ON ads USING hash (body) WHERE in_french(body);
SQL
tm import "$SOURCE/shop" >"$DIR/told" 2>&1 && { bad "the index comes over without its row"; exit 1; }
grep -w unsound "$DIR/told" && q "$SOURCE/shop" -c "DROP INDEX unsound" || exit 2
tm import "$SOURCE/shop" >"$DIR/told" 2>&1 || bad "the sound index is refused: $(tail -n 1 "$DIR/told")"
exit "$FAILED"
