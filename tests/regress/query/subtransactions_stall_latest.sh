#!/bin/bash
# State: mended
# CI: no
# A batch job catches errors row by row, so each row is a subtransaction. Meanwhile an analyst reads another table.
. "$(dirname "$0")/../lib/base.sh"; up
q "$OLTP" -c "CREATE TABLE t (n int); CREATE TABLE other (n int)"
q "$OLTP" -c BEGIN -c "DO \$\$ BEGIN FOR n IN 1..${ROWS:-3000000} LOOP
    BEGIN INSERT INTO t VALUES (n); EXCEPTION WHEN others THEN END; END LOOP; END \$\$" -c "SELECT pg_sleep(30)" -c COMMIT >/dev/null & job=$!
asked=0 refused=0
while kill -0 $job 2>/dev/null; do
    q "$OLTP" -c "INSERT INTO other VALUES (1)"; asked=$((asked + 1))
    q "$OLAP" -c "SELECT count(*) FROM other" >/dev/null 2>&1 || refused=$((refused + 1))
done
[ $refused = 0 ] || bad "$refused of $asked fresh queries were refused"
for node in pageserver-1 pageserver-2 query-1; do mb=$(peak_mb $node); [ "$mb" -lt 2000 ] || bad "$node used $mb MB"; done
exit $FAILED
