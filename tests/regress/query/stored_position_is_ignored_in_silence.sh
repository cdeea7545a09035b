#!/bin/bash
# Bug: W708
# State: mended
# Cases: PG=15, PG=18
# Promised: `tidemark.read_at` reads exactly that position, or is refused (docs/sql.md, W708).
# What happens: on the analytic endpoint, a function with `SET tidemark.read_at` reads the present, with no message. So does a role whose stored
# position has a slip, which SET would refuse. The control: a sound position that is stored for the role.
. "$(dirname "$0")/../lib.sh"
up --postgres "${PG:-15}"; role
q "$OLTP" -c "CREATE TABLE parcel AS SELECT generate_series(1, 10) n; GRANT SELECT ON parcel TO u" || exit 2
BEFORE=$(q "$OLTP" -c "SELECT pg_current_wal_lsn()"); q "$OLTP" -c "DELETE FROM parcel WHERE n > 5" || exit 2
ask() { local answer; answer=$(q "$2" -c "$3" 2>&1 | grep -v 'the row store answers')
    [[ $answer == 10 || $answer == *ERROR* || $answer == *FATAL* || $answer == *WARNING* ]] || bad "$1: $answer rows, where there were 10, and no message"; }
q "$OLTP" -c "ALTER ROLE u SET tidemark.read_at = '$BEFORE'" && [ "$(q "$U_OLAP" -c "SELECT count(*) FROM parcel")" = 10 ] || exit 2
q "$OLTP" -c "ALTER ROLE u SET tidemark.read_at = '${BEFORE/0/O}'" && ask "a letter O for a zero" "$U_OLAP" "SELECT count(*) FROM parcel"
q "$OLTP" -c "CREATE FUNCTION old_count() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM parcel'" || exit 2
q "$OLTP" -c "ALTER FUNCTION old_count SET tidemark.read_at = '$BEFORE'" && ask "a function" "$OLAP" "SELECT old_count()"
exit $FAILED
