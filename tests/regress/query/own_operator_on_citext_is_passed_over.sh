#!/bin/bash
# Bug: W136
# State: mended
# Promised: analysts get PostgreSQL's answer or a clear error.
# A migration installs citext, and adds operators of its own for it. As their OIDs are within 200 of the type's, they are taken for
# the extension's, and analysts get what the extension's would give. Control: 300 OIDs lie between.
. "$(dirname "$0")/../lib.sh"
up
# Takes a database's name, and how many OIDs to use up. Prints what is wrong.
trial() {
    q "$OLTP" -c "CREATE DATABASE $1" && q "${OLTP%/*}/$1" -v gap="$2" >/dev/null <<'SQL' || exit 2
CREATE EXTENSION citext;
SELECT lo_unlink(lo_create(0)) FROM generate_series(1, :gap);
CREATE FUNCTION trimmed_eq(citext, varchar) RETURNS bool LANGUAGE sql IMMUTABLE RETURN lower(btrim($1::text)) = lower($2);
CREATE OPERATOR = (LEFTARG = citext, RIGHTARG = varchar, FUNCTION = trimmed_eq);
CREATE SCHEMA exact;
CREATE FUNCTION exact.eq(citext, citext) RETURNS bool LANGUAGE sql IMMUTABLE RETURN $1::text = $2::text;
CREATE OPERATOR exact.= (LEFTARG = citext, RIGHTARG = citext, FUNCTION = exact.eq);
CREATE TABLE customer (name citext);
INSERT INTO customer VALUES ('Acme'), ('ACME'), ('acme'), (' acme ');
CREATE VIEW exactly AS SELECT * FROM customer WHERE name OPERATOR(exact.=) 'acme';
SQL
    for source in "customer WHERE name = 'acme'::varchar" exactly; do
        ask="SELECT count(*) FROM $source"
        want=$(q "${OLTP%/*}/$1" -c "$ask") || exit 2
        got=$(q "${OLAP%/*}/$1" -v VERBOSITY=verbose -c "$ask" 2>"$DIR/err") || { grep -q 0A000 "$DIR/err" && continue; exit 2; }
        [ "$got" = "$want" ] || echo "$ask: the primary has $want, and an analyst gets $got"
    done
}
wrong=$(trial control 300) && [ -z "$wrong" ] || { echo "the control failed: $wrong"; exit 2; }
wrong=$(trial shop 0) || exit 2; [ -z "$wrong" ] || bad "$wrong"
exit $FAILED
