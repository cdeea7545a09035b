#!/bin/bash
# Bug: W188
# State: mended
# W188. The writer's session had a configuration with an Ispell dictionary, which gives the stemmer's word and one more. The copy's index lacks that one,
# and the import exits 0. A refusal that names the index passes. Control: WRITER=english. 0d2f2c1 refuses it, unless it has only one key: LEADING=''.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0; SETTING="SET default_text_search_config = '${WRITER:-public.spelled}'"
q "$SOURCE/postgres" -c "CREATE DATABASE shop" && q "$SOURCE/shop" <<SQL || exit 2
CREATE EXTENSION btree_gin; CREATE TEXT SEARCH DICTIONARY spelling (TEMPLATE = ispell, DictFile = ispell_sample, AffFile = ispell_sample);
CREATE TEXT SEARCH CONFIGURATION spelled (COPY = english); ALTER TEXT SEARCH CONFIGURATION spelled ALTER MAPPING FOR asciiword WITH spelling, english_stem;
$SETTING; CREATE FUNCTION words(text) RETURNS tsvector IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN to_tsvector(\$1); END';
CREATE TABLE ads AS SELECT 1 AS id, text 'bookings of houses' AS body; CREATE INDEX by_words ON ads USING gin (${LEADING-id,} words(body));
SQL
tm import "$SOURCE/shop" >"$DIR/told" 2>&1 || { grep -w by_words "$DIR/told" && exit 0; exit 2; }
ASK="$SETTING; SET enable_seqscan = off; SELECT count(*) FROM ads WHERE words(body) @@ 'booking'"
there=$(q "$SOURCE/shop" -c "$ASK") && here=$(q "${OLTP%/*}/shop" -c "$ASK") || exit 2
[ "$there" = "$here" ] || bad "the search finds $there rows at the source, and $here in the copy"
exit "$FAILED"
