#!/bin/bash
# Bug: B233
# State: mended
# B233. A temporary table keeps a column whose collation was dropped, if another schema has a like one (P117). The control has no twin.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
# shellcheck disable=SC2119
up
made() { q "$OLTP" -c "CREATE SCHEMA $1; CREATE COLLATION $1.de (provider = icu, locale = 'de')" || exit 2; }
around() { made own
    answer "$1" "CREATE TEMP TABLE t AS SELECT 1 AS id, 'x' COLLATE own.de AS w;
        \\! psql -Xq '$OLTP' -c 'DROP SCHEMA own CASCADE'
        TABLE t;" | tail -n 1; }
[[ $(around "$OLAP") == *0A000 ]] || exit 2
made twin
[ "$(around "$OLTP")" = 1 ] || exit 2
got=$(around "$OLAP"); [[ $got == 1 || $got == *0A000 ]] || bad "expected 1, got $got"
exit $FAILED
