#!/bin/bash
# Bug: W80
# State: mended
# W80. Promised: PostgreSQL's answer, or 0A000. A view's stored query is written back as SQL that means something else.
# Each query is right (or refused) when it is asked directly, and wrong through a view.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../lib/compare.sh"
up
q "$OLTP" <<'SQL' || exit 2
CREATE TYPE address AS (street text, zip int);
CREATE TABLE t (id int, g int, ship_to address);
INSERT INTO t VALUES (1, 1, '(Main,1)'), (2, 1, '(Side,)'), (3, 2, NULL), (4, 2, '(,)');
SQL
n=0
while read -r sql; do n=$((n + 1))
    rows=$(answer "$OLAP" "SELECT * FROM ($sql) v ORDER BY 1, 2;")
    [[ $rows == *0A000* || $rows == NOTICE:* ]] || control "SELECT * FROM ($sql) v ORDER BY 1, 2;"
    q "$OLTP" -c "CREATE VIEW v$n AS $sql" || exit 2
    same "SELECT * FROM v$n ORDER BY 1, 2; -- $sql"
done <<'SQL'
SELECT id, g FROM t WHERE ship_to IS DISTINCT FROM NULL
SELECT id, g FROM t WHERE ship_to IS NOT DISTINCT FROM NULL
SELECT id, g FROM t WHERE g <> ALL (ARRAY[(SELECT g FROM t WHERE id = 99)])
SELECT g AS a, g AS b, count(*) FROM t GROUP BY GROUPING SETS ((1), (2))
SQL
exit $FAILED
