#!/bin/bash
# Bug: W135
# State: mended
# Promised: binary forms are PostgreSQL's (P175). A NaN with a sign keeps it in each kind of value that is held as text, in the tail and in the lake.
# The engine must give that by itself, and PostgreSQL's text too. The controls are a number and an ordinary NaN.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
up --postgres "${TIDEMARK_POSTGRES:-15}"
q "$OLTP" -c "CREATE TYPE reading AS (x real, xs float8[]); CREATE TYPE span AS RANGE (subtype = float8);
    CREATE TABLE t AS SELECT id, x, point(x, 1) AS p, ARRAY[point(x, 1)] AS ps, ROW(x, NULL)::reading AS r, ROW(1, ARRAY[x])::reading AS rs, span(1, x) AS s
    FROM (VALUES (1, 2), (2, 'NaN'), (3, -'NaN'::float8)) v (id, x)" || exit 2
sent() { q "$1" -c "COPY (SELECT $2 FROM t ORDER BY id) TO STDOUT (FORMAT binary)" | od -An -v -tx1 | tr -d ' \n'; }
ALONE="$OLAP?options=-c%20tidemark.fallback%3Doff"
check() {
    for value in "p[0]" "(ps[1])[0]" "(r).x" "(rs).xs" "upper(s)" p ps r rs s; do
        [ "$(sent "$OLTP" "$value")" = "$(sent "$OLAP" "$value")" ] || bad "$1: $value differs"
    done
    for value in "(r).x" "(rs).xs" p ps r rs s "(ROW(x, NULL)::reading).x" "ROW(1, ARRAY[x])::reading"; do
        [ "$(sent "$OLTP" "$value")" = "$(sent "$ALONE" "$value")" ] || bad "$1: $value differs without the row store"
    done
    OLAP=$ALONE MUST_ANSWER=1 same "SELECT *, p::text, r::text, to_json(t) FROM t ORDER BY id;"
    same "SELECT count(DISTINCT r), count(DISTINCT rs), count(DISTINCT s) FROM t;"
    same "SELECT a.id, b.id, a.s = b.s AS same FROM t a JOIN t b USING (r) ORDER BY 1, 2;"
    same "CREATE TEMP TABLE own AS SELECT id, p FROM t; SELECT p, p[0] FROM own ORDER BY id;"
    same "CREATE TEMP TABLE own AS SELECT id, x FROM t; SELECT float8send(x) FROM own ORDER BY id;"
}
check "in the tail"
{ tm checkpoint --compact && tm verify; } || bad "the lake differs"
check "in the lake"
exit $FAILED
