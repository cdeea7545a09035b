#!/bin/bash
# Bug: B252
# State: mended
# CI: no
# Every retained position can be read (P31). Since S34's fix, an extension that brings any operator or cast, even in a schema on nobody's path, closes
# all earlier positions of each view and policy that calls a SQL function with a string body. The control reads the position before the extension is made.
. "$(dirname "$0")/../lib.sh"
up; role
q "$OLTP" -c "CREATE TABLE sale AS SELECT i AS tenant, i AS amount FROM generate_series(1, 5) i;
    CREATE FUNCTION own_tenant() RETURNS int LANGUAGE sql STABLE AS 'SELECT 1'; CREATE FUNCTION gross(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT \$1 * 2';
    ALTER TABLE sale ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON sale USING (tenant = own_tenant());
    CREATE TABLE item AS TABLE sale; CREATE VIEW priced AS SELECT gross(amount) FROM item; GRANT SELECT ON sale, priced TO u" || exit 2
AT=$(q "$OLAP" -c "SELECT tidemark_position()")
past() { q "$U_OLAP" -c "SET tidemark.read_at = '$AT'" -c "$1" 2>&1; }
[[ $(past "SELECT count(*) FROM sale") == 1 && $(past "SELECT sum(gross) FROM priced") == 30 ]] || exit 2
q "$OLTP" -c "CREATE SCHEMA extensions; CREATE EXTENSION pg_trgm SCHEMA extensions" || exit 2
got=$(past "SELECT count(*) FROM sale"); [ "$got" = 1 ] || bad "a policy: $got"
got=$(past "SELECT sum(gross) FROM priced"); [ "$got" = 30 ] || bad "a view: $got"
exit $FAILED
