#!/bin/bash
# Bug: B47
# State: open
. "$(dirname "$0")/../lib.sh"
# B47. docs/security.md: filling the nodes' memory with definitions costs only that role its statement.
# One that may create roles fills the common room, and then the reserve with small roles. ROLES=0 is the control.
up --set tidemark.all_definitions_limit=8MB; role
q "$OLTP" -c "ALTER ROLE u CREATEROLE; CREATE ROLE other; GRANT ALL ON SCHEMA public TO PUBLIC" || exit 2
q "$U_OLTP" -c "DO \$\$ BEGIN FOR r IN 0..${ROLES:-60} LOOP
    EXECUTE format('CREATE ROLE r%s ROLE u; SET LOCAL ROLE r%1\$s', r);
    FOR i IN 1..1000 LOOP
        BEGIN EXECUTE format('CREATE FUNCTION f%s_%s(%sint) RETURNS int RETURN 1', r, i, repeat('int, ', 99));
        EXCEPTION WHEN configuration_limit_exceeded THEN EXIT; END;
    END LOOP;
    COMMIT; END LOOP; END \$\$" || exit 2
q "$OLTP" -c "SET ROLE other; CREATE TABLE theirs (id int PRIMARY KEY, a text, b text, c text, d text, e text, f text, g text)" ||
    bad "a role that has nothing cannot make a table"
exit $FAILED
