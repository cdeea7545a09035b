#!/bin/bash
# Bug: C12
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"; up; role
# "What a role without grants does costs it its statement or its session". ARRAY[a] adds a dimension with no bound, where PostgreSQL
# stops at 6 (54000), and to_json recurses once for each. A statement of under 1 kB from a role with no grant ends the query node.
nest() { printf 'ARRAY[%.0s' $(seq "$1"); printf '%s' "$2"; printf ']%.0s' $(seq "$1"); }
answer() { psql -XqAt -v VERBOSITY=sqlstate "$1" -c "$2" 2>&1; }
[ "$(answer "$U_OLAP" "SELECT $(nest 6 1)")" = "$(answer "$U_OLTP" "SELECT $(nest 6 1)")" ] || exit 2
rows=$(answer "$U_OLTP" "SELECT $(nest 7 1)") columns=$(answer "$U_OLAP" "SELECT $(nest 7 1)")
[[ $columns == "$rows" || $columns == *0A000* ]] || bad "7 dimensions: PostgreSQL gives $rows, the analytic endpoint $columns"
q "$U_OLAP" -c "WITH RECURSIVE r (a, n) AS (SELECT ARRAY[1], 0 UNION ALL SELECT $(nest 100 a), n + 1 FROM r WHERE n < 250)
    SELECT length(to_json(a)::text) FROM r WHERE n = 250" 2>&1 | head -n 1
q "$OLAP" -c SELECT >/dev/null 2>&1 || bad "the node is gone: $(grep -h 'stack overflow' "$DIR"/c/logs/query*)"
exit $FAILED
