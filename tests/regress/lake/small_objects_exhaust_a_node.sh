#!/bin/bash
# Bug: C14
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# What is left of C14. docs/promises.md: "A pageserver and a query node each keep to one limit on memory". Objects of under 64 kB have no common
# limit. So 80,000 functions of 100 parameters, from a role that may only create in its own schema, take a query node past its limit,
# and other roles' queries find no memory. FUNCTIONS=5 is the control.
up --pageserver-memory 2GB --query-memory 200MB; role
q "$OLTP" -c "CREATE SCHEMA mine AUTHORIZATION u" -c "CREATE TABLE bystander AS SELECT 1 AS id" || exit 2
q "$U_OLTP" -c "DO \$\$ BEGIN FOR i IN 1..${FUNCTIONS:-80000} LOOP
    EXECUTE format('CREATE FUNCTION mine.f%s(%sint) RETURNS int RETURN 1', i, repeat('int, ', 99)); IF i % 500 = 0 THEN COMMIT; END IF; END LOOP; END \$\$"
timeout 40 psql -XqAt "$OLAP" -c "SET tidemark.max_wait = '30s'" -c "SELECT count(*) FROM bystander" || bad "another role's query fails"
for limit in pageserver-1:2000 query-1:200; do node=${limit%:*}; mb=$(peak_mb $node) || exit 2
    [ "$mb" -le "${limit#*:}" ] && echo "$node had $mb MB" || bad "$node had $mb MB of its ${limit#*:}"
done
exit $FAILED
