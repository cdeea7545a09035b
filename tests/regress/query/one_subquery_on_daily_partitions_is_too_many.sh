#!/bin/bash
# Bug: B164
# State: mended
# CI: no
# docs/sql.md lists partitioned tables, subqueries and CUBE, and says that the row store answers the queries that the engine does not.
# On a table with a year of daily partitions, one correlated subquery fails with 54001 "too many correlated subqueries", and the row store is not asked.
. "$(dirname "$0")/../lib.sh"
up
for days in 60 365; do
    q "$OLTP" <<S || exit 2
CREATE TABLE b$days (id int, day date, customer int, amount int) PARTITION BY RANGE (day);
SELECT format('CREATE TABLE b${days}_%s PARTITION OF b$days FOR VALUES FROM (%L) TO (%L)', i, date '2025-01-01' + i, date '2025-01-02' + i)
FROM generate_series(0, $days - 1) i \gexec
INSERT INTO b$days SELECT i, date '2025-01-01' + i % $days, i % 50, i FROM generate_series(1, 1000) i;
S
    while read -r query; do
        want=$(q "$OLTP" -c "SET jit = off" -c "$query") || exit 2
        got=$(q "$OLAP" -c "$query" 2>"$DIR/err")
        [ "$got" = "$want" ] && continue
        [ $days = 60 ] && exit 2
        bad "$query: expected $want, got $got$(cat "$DIR/err")"
    done <<Q
SELECT count(*) FROM b$days a WHERE day = '2025-02-01' AND amount > (SELECT avg(amount) FROM b$days b WHERE b.customer = a.customer)
SELECT sum((SELECT max(amount) FROM b$days b WHERE b.customer = a.customer AND b.day < a.day)) FROM b$days a WHERE day = '2025-02-01'
SELECT count(*) FROM (SELECT sum(amount) FROM b$days WHERE day = '2025-02-01' GROUP BY CUBE (customer, day, id % 2, id % 3, id % 5)) z
Q
done
exit $FAILED
