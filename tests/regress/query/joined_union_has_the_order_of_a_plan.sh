#!/bin/bash
# Bug: W116
# State: mended
# With no ORDER BY, a joined UNION ALL comes branch by branch. PostgreSQL must give that order too, under one of its plans.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
# shellcheck disable=SC2119
up
q "$OLTP" -c "CREATE TABLE a AS SELECT generate_series(1, 3) AS id; CREATE TABLE b AS TABLE a; CREATE TABLE c AS TABLE a; ANALYZE;
    CREATE VIEW u AS SELECT id, 'b' AS branch FROM b UNION ALL SELECT id, 'c' FROM c" || exit 2
for from in "a JOIN u USING (id)" "u JOIN a USING (id)" "u LEFT JOIN a USING (id)" "a LEFT JOIN u USING (id)" "a LEFT JOIN u ON true" "a FULL JOIN u USING (id)" "a, u"; do
    got=$(ask "$OLAP" "SELECT branch FROM $from")
    for method in hashjoin mergejoin nestloop; do
        ask "$OLTP" "SET enable_hashjoin = off; SET enable_mergejoin = off; SET enable_nestloop = off; SET jit = off; SET enable_$method = on" "SELECT branch FROM $from"
    done >"$DIR/orders"
    grep -qxF "$got" "$DIR/orders" || bad "$from: no plan gives $got"
done
exit $FAILED
