#!/bin/bash
# Bug: W126
# State: mended
# W126. An index's function calls one in C, which reads a setting of its library that only the writers' sessions had.
# A refusal that names the index would pass.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0; SETTING="SET pg_trgm.similarity_threshold = 0.9"
q "$SOURCE/postgres" -c "CREATE DATABASE shop" && q "$SOURCE/shop" -c "CREATE EXTENSION pg_trgm; $SETTING; CREATE TABLE t AS SELECT text 'mouse' AS x;
    CREATE FUNCTION resembles(x text) RETURNS bool[] IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN ARRAY[public.similarity_op(x, ''house'')]; END';
    CREATE INDEX by_likeness ON t USING gin (resembles(x))" || exit 2
tm import "$SOURCE/shop" >"$DIR/told" 2>&1 || { grep by_likeness "$DIR/told" && exit 0; exit 2; }
ASK="$SETTING; SET enable_seqscan = off; SELECT count(*) FROM t WHERE resembles(x) @> '{f}'"
there=$(q "$SOURCE/shop" -c "$ASK") && here=$(q "${OLTP%/*}/shop" -c "$ASK") || exit 2
[ "$there" = "$here" ] || bad "the search finds $there rows at the source, and $here in the copy"
exit "$FAILED"
