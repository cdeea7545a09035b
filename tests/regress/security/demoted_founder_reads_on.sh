#!/bin/bash
# Bug: S25
# State: mended
# S10 rest. Promised: no query node honours a right once the statement that withdrew it has returned (P188).
# While the pageservers pause, two superusers are made ordinary. That waits for a minute. The founding one's session then still reads another's table.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up; role
q "$OLTP" -c "ALTER ROLE u SUPERUSER; CREATE ROLE boss SUPERUSER LOGIN; CREATE TABLE salary AS SELECT 100; ALTER TABLE salary OWNER TO boss" || exit 2
open founder "$OLAP"; open other "$U_OLAP"
for it in founder other; do [ "$(tell $it "TABLE salary; SET tidemark.read_at = available")" = 100 ] || exit 2; done
PAUSED=$(pids pageserver); kill -STOP $PAUSED
q "$OLTP" -c "ALTER ROLE u NOSUPERUSER; ALTER ROLE postgres NOSUPERUSER" || exit 2
got=$(tell other "TABLE salary"); echo "control, the other superuser: $got"; [[ $got = *ERROR* ]] || exit 2
[ "$(tell founder "TABLE salary")" != 100 ] || bad "the founder has read another's table after NOSUPERUSER returned; expected an error"
kill -CONT $PAUSED
exit $FAILED
