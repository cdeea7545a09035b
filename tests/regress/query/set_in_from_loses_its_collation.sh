#!/bin/bash
# Bug: W195
# State: mended
# Analysts get PostgreSQL's answer or a clear error (P34). A function's result has its arguments' collation. The rows of a user's function in FROM,
# those of regexp_matches, and array_agg of arrays get the database's, and so are sorted, compared and grouped otherwise. Control: the function's body, written out.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/same.sh"
up
q "$OLTP" <<'SQL' || exit 2
CREATE COLLATION any_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
CREATE TABLE post (tags text COLLATE "en-x-icu", author text COLLATE any_case, editor text COLLATE any_case);
INSERT INTO post VALUES ('apple,Banana,cherry', 'Ann', 'ANN');
CREATE FUNCTION each_tag(text) RETURNS SETOF text LANGUAGE sql AS $$SELECT unnest(string_to_array($1, ','))$$;
CREATE FUNCTION people(text, text) RETURNS SETOF text LANGUAGE sql AS 'VALUES ($1), ($2)';
CREATE FUNCTION numbered(text) RETURNS TABLE (tag text, n int) LANGUAGE sql AS $$SELECT unnest(string_to_array($1, ',')), 1$$;
CREATE FUNCTION is_early(a text, b text DEFAULT 'B' COLLATE "en-x-icu") RETURNS bool LANGUAGE sql AS 'SELECT a < b';
CREATE DOMAIN words AS text[] COLLATE "en-x-icu";
CREATE TABLE shelf (lists words[]);
INSERT INTO shelf VALUES ('{"{apple}"}'), ('{"{Banana}"}');
SQL
same control "SELECT tag FROM post, unnest(string_to_array(tags, ',')) tag ORDER BY tag"
same order "SELECT tag FROM post, each_tag(tags) tag ORDER BY tag"
same condition "SELECT count(*) FROM post, each_tag(tags) tag WHERE tag < 'b'"
same groups "SELECT count(DISTINCT person) FROM post, people(author, editor) person"
same regexp_matches "SELECT found[1] FROM post, regexp_matches(tags, '[^,]+', 'g') found ORDER BY 1"
same "arrays of arrays" "SELECT array_agg(ARRAY[tags]) < ARRAY[ARRAY['B']] FROM post"
same "arrays of a domain's arrays" "SELECT lists FROM shelf ORDER BY lists"
same "a default" "SELECT is_early('a')"
# The engine itself answers these. Several columns have no collation but their types'.
same control "SET tidemark.fallback = off; SELECT tag FROM post, numbered(tags) ORDER BY tag; SELECT * FROM each_tag('a,B') ORDER BY 1;
    SELECT upper(tag) FROM post, each_tag(tags) tag WHERE tag = 'apple'; SELECT regexp_matches(tags, 'an', 'g') FROM post; SELECT array_agg(ARRAY[tags]) FROM post"
exit $FAILED
