#!/bin/bash
# Bug: W118
# State: mended
# The analytic endpoint gives PostgreSQL's answer or a clear error, under any collation (docs/sql.md).
# EXCEPT ALL and INTERSECT ALL lose rows if a column has a nondeterministic collation, such as one that ignores case.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" <<'S' || exit 2
CREATE COLLATION ignore_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
CREATE TABLE ordered (sku text COLLATE ignore_case, exact text COLLATE "en-x-icu");
CREATE TABLE shipped (LIKE ordered);
INSERT INTO ordered SELECT s, s FROM unnest('{box,Box,BOX,crate,Crate}'::text[]) s;
INSERT INTO shipped SELECT s, s FROM unnest('{box,box}'::text[]) s;
S
same() { want=$(q "$OLTP" -c "$1") && [ "$want" = "$2" ] || exit 2; got=$(q "$OLAP" -v VERBOSITY=sqlstate -c "$1" 2>"$DIR/err"); [ "$got" = "$want" ]; }
count() { echo "SELECT count(*) FROM (SELECT $1 FROM ordered $2 SELECT $1 FROM shipped) z"; }
check() { same "$1" "$2" || grep -q 'ERROR: *0A000' "$DIR/err" || bad "$1: expected $2, got $got$(cat "$DIR/err")"; }
same "$(count exact 'EXCEPT ALL')" 4 && same "$(count exact 'INTERSECT ALL')" 1 && same "$(count sku EXCEPT)" 1 || exit 2
check "$(count sku 'EXCEPT ALL')" 3
check "$(count sku 'INTERSECT ALL')" 2
check "$(count 'ARRAY[sku]' 'EXCEPT ALL')" 3
exit $FAILED
