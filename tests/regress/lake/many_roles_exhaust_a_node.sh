#!/bin/bash
# Bug: C14
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# C14. docs/promises.md: "A pageserver and a query node each keep to one limit on memory". Each role has a share of definitions,
# and all together had none. So one that may create roles makes 120, which each keep within theirs. ROLES=1 is the control.
up --pageserver-memory 2GB --query-memory 200MB; role
q "$OLTP" -c "ALTER ROLE u CREATEROLE; CREATE SCHEMA ours; GRANT ALL ON SCHEMA ours TO PUBLIC" -c "CREATE TABLE bystander AS SELECT 1 AS id" || exit 2
error=$(q "$U_OLTP" -c "DO \$\$ BEGIN FOR r IN 1..${ROLES:-120} LOOP
    EXECUTE format('CREATE ROLE r%s ROLE u; SET LOCAL ROLE r%1\$s', r);
    FOR i IN 1..600 LOOP EXECUTE format('CREATE FUNCTION ours.f%s_%s(%sint) RETURNS int RETURN 1', r, i, repeat('int, ', 99)); END LOOP;
    COMMIT; END LOOP; END \$\$" 2>&1) || { echo "$error"; [[ $error == *"too many definitions"* ]] || exit 2; }
timeout 40 psql -XqAt "$OLAP" -c "SET tidemark.max_wait = '30s'" -c "SELECT count(*) FROM bystander" || bad "another role's query fails"
mb=$(peak_mb query-1) || exit 2
[ "$mb" -le 200 ] && echo "query-1 had $mb MB" || bad "query-1 had $mb MB of its 200"
exit $FAILED
