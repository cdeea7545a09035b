#!/bin/bash
# Bug: W126
# State: mended
# W126 and W152. Promised: `import` fails, naming the index, if its entries would differ (P206).
# Each odd index was written under a setting or a path that only its writer's session had. The others must come in.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0
q "$SOURCE/postgres" -c "CREATE ROLE third" -c "CREATE DATABASE shop" || exit 2
# index NAME TYPE EXPRESSION VALUE [SETTINGS]: a GIN index on a function that returns the expression of x.
index() { q "$SOURCE/shop" -c "${5:-}" -c "CREATE TABLE of_$1 AS SELECT $4 AS x;
    CREATE FUNCTION f_$1(x of_$1.x%TYPE) RETURNS $2 IMMUTABLE LANGUAGE plpgsql AS \$\$ BEGIN RETURN $3; END \$\$;
    CREATE INDEX $1 ON of_$1 USING gin (f_$1(x))" || exit 2; }
refuses() { tm import "$SOURCE/shop" >"$DIR/told" 2>&1 && q "$OLTP" -c "DROP DATABASE shop WITH (FORCE)"; tail -n 1 "$DIR/told"
    for name; do grep -qw "$name" "$DIR/told" || bad "$name is not named"; q "$SOURCE/shop" -c "DROP INDEX $name" || exit 2; done; }
q "$SOURCE/shop" -c "CREATE EXTENSION citext; CREATE SCHEMA own; GRANT CREATE ON SCHEMA public TO third; CREATE TYPE mood AS ENUM ('sad');
    CREATE FUNCTION own.upper(varchar) RETURNS text IMMUTABLE RETURN 'own'; SET ROLE third;
    CREATE FUNCTION initcap(varchar) RETURNS text IMMUTABLE LANGUAGE plpgsql AS
        'BEGIN ASSERT current_database() = ''shop'', ''it has run''; RETURN ''third''; END'" || exit 2

index odd_stems tsvector "to_tsvector(x)" "text 'Häuser'" "SET default_text_search_config = german"
index odd_stop_words tsvector "to_tsvector(x)" "text 'the cat'" "SET default_text_search_config = simple"
index right_words tsvector "to_tsvector(x)" "unnest(ARRAY['the houses', 'of o''clock a/b\\c', NULL, ''])"
index right_named tsvector "to_tsvector('german', x)" "text 'Häuser'"
index right_path "text[]" "ARRAY[replace(x, 'a', 'b')]" "citext 'a'"
index right_careful "int[]" "ARRAY[x::int]; EXCEPTION WHEN others THEN RETURN NULL" "text 'a'"
refuses odd_stems odd_stop_words

index odd_dates "text[]" "ARRAY[x::text]" "date '2020-01-02'" "SET DateStyle = German"
index odd_late "text[]" "ARRAY[x::text]" "unnest(array_fill(NULL::bytea, '{10001}') || bytea 'a')" "SET bytea_output = escape"
index odd_own "bool[]" "ARRAY[current_setting('app.mode', true) = x]" "text 'strict'" "SET app.mode = strict"
index odd_mixed "bool[]" "ARRAY[x = 'new']" "citext 'NEW'"
index odd_schema "text[]" "ARRAY[upper(x)]" "varchar 'a'" "SET search_path = public, own"
index odd_caught "text[]" "ARRAY[x::mood::text]; EXCEPTION WHEN others THEN RETURN NULL" "text 'sad'"
index odd_made_up "text[]" "ARRAY[x]; EXECUTE x" "text 'a'"
refuses odd_made_up odd_dates odd_late odd_own odd_mixed odd_schema odd_caught

index odd_thirds "text[]" "ARRAY[initcap(x)]" "varchar 'a'"
refuses odd_thirds
grep "it has run" "$DIR/told" && bad "a third role's function ran as the table's owner"
tm import "$SOURCE/shop" || bad "sound indexes are refused"
exit $FAILED
