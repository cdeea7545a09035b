#!/bin/bash
# Bug: W165
# State: mended
# Promised: `import` brings a database in whole and checks it, and refuses an unusual schema with the reason (docs/migrating.md).
# No dump has a change to a built-in or an extension's dictionary or configuration, nor what a superuser has made in pg_catalog.
# `import` says "equals its source", and searches find other rows. The control has a configuration of its own. A refusal would pass.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
# Takes a database, its definitions, a configuration, a text and a search.
same() { local there here search="SELECT count(*) FROM doc WHERE to_tsvector('$3', body) @@ plainto_tsquery('$3', '$5')"
    q "$SOURCE/postgres" -c "CREATE DATABASE $1" && q "$SOURCE/$1" -c "$2" -c "
        CREATE TABLE doc (body text); CREATE INDEX ON doc USING gin (to_tsvector('$3', body)); INSERT INTO doc VALUES ('$4')" || exit 2
    there=$(q "$SOURCE/$1" -c "${6:-$search}") || exit 2
    tm import "$SOURCE/$1" >"$DIR/said" 2>&1 || { tail -n 1 "$DIR/said"; [ "$1" != control ]; return; }
    here=$(q "${OLTP%/*}/$1" -c "${6:-$search}"); echo "$1: $there at the source, $here in the copy"; [ "$there" = "$here" ]; }
mapping="ALTER MAPPING FOR hword, hword_part, word WITH unaccent, french_stem"
same control "CREATE EXTENSION unaccent; CREATE TEXT SEARCH CONFIGURATION fr (COPY = french); ALTER TEXT SEARCH CONFIGURATION fr $mapping" fr Hôtel hotel || exit 2
same mapping "CREATE EXTENSION unaccent; ALTER TEXT SEARCH CONFIGURATION french $mapping" french Hôtel hotel || bad "a built-in configuration lost its mapping"
same stopwords "ALTER TEXT SEARCH DICTIONARY english_stem (StopWords)" english "The Who" who || bad "a built-in dictionary has its stop words again"
same extension "CREATE EXTENSION dict_int; ALTER TEXT SEARCH DICTIONARY intdict (MAXLEN = 12); CREATE TEXT SEARCH CONFIGURATION codes (COPY = simple);
    ALTER TEXT SEARCH CONFIGURATION codes ALTER MAPPING FOR uint WITH intdict" codes 123456789 123456000 || bad "intdict, set up as PostgreSQL's manual says, lost its options"
same helper "CREATE FUNCTION pg_catalog.nvl(int, int) RETURNS int RETURN coalesce(\$1, \$2)" simple a a "SELECT nvl(NULL, 2)" || bad "a function in pg_catalog is gone"
exit $FAILED
