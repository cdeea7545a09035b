#!/bin/bash
# Bug: W160
# State: mended
# docs/sql.md: "PostgreSQL's answer or a clear error". PostgreSQL computes a cursor's rows at FETCH, under the settings and the role of then.
# Analysts are refused after a change of time zone, but after any other they get the rows of the settings at DECLARE: here those of the previous tenant.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/same.sh"
up; role
q "$OLTP" -c "CREATE TABLE booking (tenant text, id int); INSERT INTO booking VALUES ('a', 1), ('b', 2); GRANT SELECT ON booking TO u;
    ALTER TABLE booking ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON booking USING (tenant = current_setting('app.tenant'))" || exit 2
OPEN="SET ROLE u; BEGIN; SET LOCAL app.tenant = 'a'; DECLARE c CURSOR FOR TABLE booking;"
same control "$OPEN FETCH ALL c"
same "another tenant" "$OPEN SET LOCAL app.tenant = 'b'; FETCH ALL c"
same "another role" "BEGIN; DECLARE c CURSOR FOR SELECT current_user; SET LOCAL ROLE u; FETCH ALL c"
exit $FAILED
