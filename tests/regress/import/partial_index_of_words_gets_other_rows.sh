#!/bin/bash
# Bug: W186
# State: mended
# W186. A partial GIN index on a tsvector, whose predicate goes by the text search configuration. The writer's session has German, and the database English.
# The copy's index lacks the row, and the import exits 0. A refusal that names the index passes. Control: WRITER=english.
# 0d2f2c1 refuses it, unless the index has only that one key: LEADING=''.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0; export PGCLIENTENCODING=UTF8
q "$SOURCE/postgres" -c "CREATE ROLE app LOGIN" -c "CREATE DATABASE shop OWNER app" || exit 2
SETTING="SET default_text_search_config = ${WRITER:-german}"
q "$SOURCE/shop" <<SQL || exit 2
CREATE EXTENSION btree_gin; SET ROLE app; $SETTING;
CREATE FUNCTION is_about_houses(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS \$\$ BEGIN RETURN to_tsvector(\$1) @@ to_tsquery('${SOUGHT:-Haus}'); END \$\$;
CREATE TABLE ads (id int PRIMARY KEY, body text); INSERT INTO ads VALUES (1, '${WRITTEN:-Häuser} in Berlin'), (2, 'Autos in Berlin');
CREATE INDEX houses ON ads USING gin (${LEADING-id,} to_tsvector('simple', body)) WHERE is_about_houses(body);
SQL
tm import "$SOURCE/shop" >"$DIR/told" 2>&1 || { grep -w houses "$DIR/told" && exit 0; cat "$DIR/told"; exit 2; }
tail -n 1 "$DIR/told"
ASK="$SETTING; SET enable_seqscan = off; SELECT count(*) FROM ads WHERE is_about_houses(body) AND to_tsvector('simple', body) @@ 'berlin'"
there=$(q "$SOURCE/shop" -c "$ASK") && here=$(q "${OLTP%/*}/shop" -c "$ASK") || exit 2
[ "$there" = "$here" ] || bad "the search finds $there rows at the source, and $here in the copy"
exit "$FAILED"
