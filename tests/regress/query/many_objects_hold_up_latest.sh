#!/bin/bash
# Bug: U6
# State: open
# Race: it shows by a wait, whose length depends on the machine.
. "$(dirname "$0")/../lib.sh"
# What is left of U6. The catalogs are read inside the one step that `latest` and logins wait for, and no bound holds for a role's small objects
# together. Renaming their schema writes one row, and has them all made again. ROUNDS=1 is the control.
up --pageserver-memory 2GB --query-memory 2GB; role
q "$OLTP" -c "CREATE SCHEMA mine AUTHORIZATION u" -c "GRANT CREATE ON DATABASE postgres TO u" -c "CREATE TABLE bystander AS SELECT 1 AS id" || exit 2
wait_ms() { local start=$(date +%s%3N); timeout 30 psql -XqAt "$OLAP" -c "SELECT count(*) FROM bystander" >/dev/null; echo $(($(date +%s%3N) - start)); }
before=$(wait_ms)
for round in $(seq "${ROUNDS:-12}"); do
    q "$U_OLTP" -c "SET default_toast_compression = lz4" -c "DO \$\$ DECLARE body text := 'SELECT 1 AS a WHERE 0 IN (0' || repeat(', 1', 600) || ')'; BEGIN FOR i IN 1..500 LOOP
        EXECUTE format('CREATE VIEW mine.v${round}_%s AS %s', i, body); END LOOP; END \$\$" || exit 2
done
why=$(q "$OLAP" -v VERBOSITY=verbose -c "SET tidemark.max_wait = '2min'" -c "TABLE bystander" 2>&1) ||
    { echo "$why"; [[ $why == *57P03* ]] || exit 2; bad "another role was refused after the views were made"; exit 1; }
q "$U_OLTP" -c "ALTER SCHEMA mine RENAME TO ours" || exit 2
after=$(wait_ms); echo "a login and a query took $before ms before, and $after ms after"
[ "$after" -lt $((2000 + 3 * before)) ] || bad "another role waited $after ms"
exit $FAILED
