#!/bin/bash
# Bug: W202
# State: mended
# A partial index was written under French. If its function calls `to_tsvector` itself, `import` names it, which is the control.
# If it does so through a user's operator, or is an alias of it in `internal`, the index comes over without its row.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0
ASK="SET default_text_search_config = french; SET enable_seqscan = off; SELECT count(*) FROM ads WHERE body = 'chevaux' AND words(body) @@ 'cheval'"
try() { q "$SOURCE/postgres" -c "CREATE DATABASE $1" && q "$SOURCE/$1" -c "SET default_text_search_config = french; $2;
        CREATE TABLE ads AS SELECT text 'chevaux' AS body; CREATE INDEX unsound ON ads USING hash (body) WHERE words(body) @@ 'cheval'" || exit 2
    [ "$(q "$SOURCE/$1" -c "$ASK")" = 1 ] || exit 2
    tm import "$SOURCE/$1" >"$DIR/told" 2>&1 || { grep -qw unsound "$DIR/told" && return; cat "$DIR/told"; exit 2; }
    [ "$(q "${OLTP%/*}/$1" -c "$ASK")" = 1 ] || bad "$1: the source finds the row, and the copy does not"; }
WORDS="CREATE FUNCTION words(text) RETURNS tsvector IMMUTABLE STRICT"
try control "$WORDS LANGUAGE plpgsql AS 'BEGIN RETURN to_tsvector(\$1); END'"
try alias "$WORDS LANGUAGE internal AS 'to_tsvector'"
try operator "CREATE OPERATOR ## (rightarg = text, function = to_tsvector); $WORDS LANGUAGE plpgsql AS 'BEGIN RETURN OPERATOR(public.##) \$1; END'"
try caught "CREATE OPERATOR ## (rightarg = text, function = to_tsvector);
    $WORDS LANGUAGE plpgsql AS 'BEGIN RETURN OPERATOR(public.##) \$1; EXCEPTION WHEN OTHERS THEN RETURN NULL; END'"
try by_name "CREATE FUNCTION own() RETURNS regconfig IMMUTABLE LANGUAGE internal AS 'get_current_ts_config';
    $WORDS LANGUAGE plpgsql AS 'BEGIN RETURN CASE public.own()::text WHEN ''french'' THEN ''cheval''::tsvector END; END'"
exit "$FAILED"
