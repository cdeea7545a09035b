#!/bin/bash
# Bug: L291
# State: mended
# Cases: HOW=member, HOW=family
# Promised (import/LIMITS.md): `import` fails on whatever was added, changed or dropped among built-in objects and extensions.
# A member that the source has dropped comes back in the copy, and an entry that it has added to a built-in operator family is left behind. Neither is named.
# The control is HOW=none.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0 --postgres "${TO:-15}"
ASK="SELECT replace(c, 'a', 'x') FROM t"
case ${HOW:-member} in
    member) CHANGE="ALTER EXTENSION citext DROP FUNCTION replace(citext, citext, citext); DROP FUNCTION replace(citext, citext, citext)" ;;
    family) CHANGE="CREATE FUNCTION within(int, int, numeric, bool, bool) RETURNS bool IMMUTABLE RETURN true;
                ALTER OPERATOR FAMILY integer_ops USING btree ADD FUNCTION 3 (int, numeric) within(int, int, numeric, bool, bool)"
            ASK="SELECT count(*) OVER (ORDER BY length(c) RANGE 1.5 PRECEDING) FROM t" ;;
esac
q "$SOURCE/postgres" -c "CREATE DATABASE shop" && q "$SOURCE/shop" -c "CREATE EXTENSION citext; CREATE TABLE t AS SELECT 'Abc'::citext AS c; ${CHANGE:-}" || exit 2
tm import "$SOURCE/shop" >"$DIR/told" 2>&1 || { grep -E 'replace|integer_ops' "$DIR/told" && exit 0; exit 2; }
right=$(q "$SOURCE/shop" -c "$ASK") || exit 2; got=$(q "${OLTP%/*}/shop" -c "$ASK" 2>&1)
[ "$got" = "$right" ] || bad "the source gives $right, and the copy $got"
exit $FAILED
