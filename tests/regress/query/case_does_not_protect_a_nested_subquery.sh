#!/bin/bash
# Bug: B17
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../lib/compare.sh"
# What is left of B17. docs/sql.md: "CASE and COALESCE also protect a correlated subquery, and the select list of one that is not".
# Not if that one has an aggregate and stands inside a correlated subquery, or in a recursion's step: it divides by zero though no row needs it.
up
q "$OLTP" -c "CREATE TABLE item AS SELECT id, id - 1 AS d FROM generate_series(1, 3) id" || exit 2
ask() { "$1" "SELECT (SELECT max(CASE WHEN b.id >= a.id THEN 1 ELSE (SELECT sum(10 / $2) FROM item) END) FROM item b WHERE b.id >= a.id) FROM item a"
        "$1" "WITH RECURSIVE r (n) AS (SELECT 1::bigint UNION ALL
              SELECT CASE WHEN n > 0 THEN n + 1 ELSE (SELECT sum(10 / $2) FROM item) END FROM r WHERE n < 3) SELECT n FROM r ORDER BY 1"; }
ask control id
ask same d
exit $FAILED
