#!/bin/bash
# Bug: K10
# State: mended
# CI: no
# K10 and K17. In the past, the catalogs must say what the primary said at that position, and give no right by it.
# A role that is let in later reads deleted rows there, as it does from an old snapshot of PostgreSQL's.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
# shellcheck disable=SC2119
up
role
q "$OLTP" -c "CREATE TABLE t AS SELECT 7 AS n; CREATE TABLE later AS TABLE t; GRANT SELECT ON t TO u" || exit 2
RIGHTS="SELECT has_table_privilege('t', 'SELECT'), count(*) FROM information_schema.table_privileges WHERE grantee = 'u';"
said=$(answer "$U_OLTP" "$RIGHTS") PAST="SET tidemark.read_at = '$(q "$OLAP" -c "SELECT tidemark_position()")';"
deleted=$(answer "$U_OLTP" "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 \\g /dev/null
    \\! psql -Xq '$OLTP' -c 'DELETE FROM later' -c 'GRANT SELECT ON later TO u; REVOKE SELECT ON t FROM u'
    TABLE later;")
[[ $deleted == *7 && $(answer "$U_OLAP" "$PAST TABLE later;") == "$deleted" ]] || bad "an old snapshot gives $deleted, and the past does not"
[ "$(answer "$U_OLAP" "$PAST $RIGHTS")" = "$said" ] || bad "the past does not say what the primary said"
[ "$(answer "$U_OLAP" "$RIGHTS")" = "$(answer "$U_OLTP" "$RIGHTS")" ] || bad "the present differs"
[[ $(answer "$U_OLAP" "$PAST TABLE t;") == *42501 ]] || bad "the revoked grant works"
exit $FAILED
