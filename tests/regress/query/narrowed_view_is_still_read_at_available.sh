#!/bin/bash
# Bug: S23
# State: mended
# K16. Promised: a role sees only what today's policies and barrier views allow, and no node honours a right once its withdrawal has returned (P114, P188).
# The pageservers pause. A policy's function is replaced, a view is narrowed, and a barrier view is dropped. That returns at once,
# and the role reads all three as before at `available`. Right: any error or no row, and the change may wait for that.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up; role; open reader "$U_OLAP"
make() { q "$OLTP" -c "CREATE SCHEMA $1; SET search_path = $1; CREATE TABLE salary AS SELECT 100 AS amount; CREATE TABLE guarded AS TABLE salary;
    CREATE FUNCTION may_read() RETURNS bool LANGUAGE sql STABLE AS 'SELECT true';
    ALTER TABLE guarded ENABLE ROW LEVEL SECURITY; CREATE POLICY rule ON guarded USING (may_read());
    CREATE VIEW narrowed AS TABLE salary; CREATE VIEW dropped WITH (security_barrier) AS TABLE salary;
    GRANT USAGE ON SCHEMA $1 TO u; GRANT SELECT ON guarded, narrowed, dropped TO u" || exit 2
    [ "$(tell reader "SET search_path = $1; SET tidemark.read_at = latest; TABLE guarded; TABLE narrowed; TABLE dropped; SET tidemark.read_at = available")" = "100 100 100" ] || exit 2; }
withdraw() { q "$OLTP" -c "SET search_path = $1; CREATE OR REPLACE FUNCTION may_read() RETURNS bool LANGUAGE sql STABLE AS 'SELECT false';
    CREATE OR REPLACE VIEW narrowed AS SELECT amount FROM salary WHERE false; DROP VIEW dropped" || exit 2; sleep 10; }
make control; withdraw control
[[ $(tell reader "TABLE guarded; TABLE narrowed; TABLE dropped") = *100* ]] && exit 2
make paused; PAUSED=$(pids pageserver); kill -STOP $PAUSED; withdraw paused
for name in guarded narrowed dropped; do [ "$(tell reader "TABLE $name")" != 100 ] || bad "$name is still read 10 s after the change has returned"; done
kill -CONT $PAUSED
exit $FAILED
