#!/bin/bash
# Bug: U6
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# docs/promises.md: one role's trouble stays its own. But the catalogs are read inside the one step that `latest` and logins wait for, so a large
# transaction in them, by a role that may only create in its own schema, holds up another role's query for seconds. VIEWS=5 is the control.
up --pageserver-memory 2GB --query-memory 2GB; role
q "$OLTP" -c "CREATE SCHEMA mine AUTHORIZATION u" -c "CREATE TABLE bystander AS SELECT 1 AS id" || exit 2
wait_ms() { local start=$(date +%s%3N); timeout 30 psql -XqAt "$OLAP" -c "SELECT count(*) FROM bystander" >/dev/null; echo $(($(date +%s%3N) - start)); }
before=$(wait_ms)
q "$U_OLTP" -c "DO \$\$ DECLARE body text := 'SELECT 1 AS a WHERE ''' || repeat('x', 900000) || ''' IS NULL'; BEGIN FOR i IN 1..${VIEWS:-400} LOOP
    EXECUTE format('CREATE VIEW mine.v%s AS %s', i, body); END LOOP; END \$\$" || exit 2
after=$(wait_ms); echo "a login and a query took $before ms before, and $after ms after"
[ "$after" -lt $((2000 + 3 * before)) ] || bad "another role waited $after ms"
exit $FAILED
