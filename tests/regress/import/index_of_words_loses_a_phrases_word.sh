#!/bin/bash
# Bug: W188
# State: mended
# W188. The writer's session had a configuration with a thesaurus, which adds a word to those of a phrase. The copy's index lacks that one,
# and the import exits 0. A refusal that names the index passes. The same database must come over once the index is built anew.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0
# PostgreSQL's sample makes "order invitation cards" of "booking tickets". The text has those two words apart as well, so none is missing.
q "$SOURCE/postgres" -c "CREATE DATABASE shop" && q "$SOURCE/shop" <<'SQL' || exit 2
CREATE TEXT SEARCH DICTIONARY phrases (TEMPLATE = thesaurus, DictFile = thesaurus_sample, Dictionary = english_stem);
CREATE TEXT SEARCH CONFIGURATION phrased (COPY = english); ALTER TEXT SEARCH CONFIGURATION phrased ALTER MAPPING FOR asciiword WITH phrases, english_stem;
SET default_text_search_config = 'public.phrased';
CREATE FUNCTION words(text) RETURNS tsvector IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN to_tsvector($1); END';
CREATE TABLE ads AS SELECT text 'booking tickets, as tickets need booking' AS body; CREATE INDEX by_words ON ads USING gin (words(body));
SQL
ASK="SET default_text_search_config = 'public.phrased'; SET enable_seqscan = off; SELECT count(*) FROM ads WHERE words(body) @@ 'card'"
[ "$(q "$SOURCE/shop" -c "$ASK")" = 1 ] || exit 2
if tm import "$SOURCE/shop" >"$DIR/told" 2>&1; then
    [ "$(q "${OLTP%/*}/shop" -c "$ASK")" = 1 ] || bad "the search finds its row only at the source"
else
    grep -w by_words "$DIR/told" && q "$SOURCE/shop" -c "REINDEX INDEX by_words" || exit 2
    tm import "$SOURCE/shop" >"$DIR/told" 2>&1 || bad "the sound index is refused: $(tail -n 1 "$DIR/told")"
fi
exit "$FAILED"
