#!/bin/bash
# Bug: W118
# State: mended
# The analytic endpoint gives PostgreSQL's answer or a clear error, under any collation (docs/sql.md).
# NULLIF(a, b) has the collation of both its arguments. Here it has only a's, so it is sorted, compared and grouped by the wrong one.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" <<'S' || exit 2
CREATE COLLATION ignore_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
CREATE TABLE t (new_name text, old_name text COLLATE "en-x-icu", login text COLLATE ignore_case);
INSERT INTO t SELECT s, 'x', 'x' FROM unnest('{ann,Bob,bob,Cy}'::text[]) s;
S
same() { want=$(q "$OLTP" -c "$1") && [ "$want" = "$2" ] || exit 2; got=$(q "$OLAP" -v VERBOSITY=sqlstate -c "$1" 2>"$DIR/err"); [ "$got" = "$want" ]; }
check() { same "$1" "$2" || grep -q 'ERROR: *0A000' "$DIR/err" || bad "$1: expected $2, got $got$(cat "$DIR/err")"; }
same "SELECT min(coalesce(new_name, old_name)), count(DISTINCT coalesce(new_name, login)) FROM t" 'ann|3' || exit 2
check "SELECT nullif(new_name, old_name) FROM t ORDER BY 1 LIMIT 1" ann
check "SELECT count(*) FROM t WHERE nullif(new_name, old_name) < 'b'" 1
check "SELECT count(DISTINCT nullif(new_name, login)) FROM t" 3
exit $FAILED
