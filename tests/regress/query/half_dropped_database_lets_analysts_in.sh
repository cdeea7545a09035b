#!/bin/bash
# Bug: S26
# State: mended
# Promised: logins on the analytic endpoint are PostgreSQL's, as they are now.
# A database is closed with CONNECTION LIMIT 0 and then dropped, but the DROP DATABASE is cancelled. That leaves an invalid database,
# to which PostgreSQL lets nobody in. The analytic endpoint, which had refused the role, now lets it in to read the tables.
# The checkpointer is paused for a moment, which stands for a checkpoint with much to write.
# Control: the same role before the DROP DATABASE. POSTGRES=18 tries that version.
. "$(dirname "$0")/../lib.sh"
up --postgres "${POSTGRES:-15}"; role
q "$OLTP" -c "CREATE DATABASE shop" || exit 2
q "${OLTP%/*}/shop" -c "CREATE TABLE booking AS SELECT generate_series(1, 1000) AS id; GRANT SELECT ON booking TO u" || exit 2
count() { q "${1%/*}/shop" -c "SELECT count(*) FROM booking" 2>&1; }
[ "$(count "$U_OLAP")" = 1000 ] && q "$OLTP" -c "ALTER DATABASE shop CONNECTION LIMIT 0" || exit 2
[ "$(count "$U_OLAP")" != 1000 ] || { echo "the control failed"; exit 2; }

CHECKPOINTER=$(q "$OLTP" -c "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'") || exit 2
kill -STOP "$CHECKPOINTER"; q "$OLTP" -c "SET statement_timeout = 2000" -c "DROP DATABASE shop" 2>/dev/null; kill -CONT "$CHECKPOINTER"
count "$U_OLTP" | grep -q 'invalid database' || exit 2
q "$OLTP" -c "CREATE TABLE any_other (id int)" || exit 2
[ "$(count "$U_OLAP")" != 1000 ] || bad "PostgreSQL refuses the invalid database, and the role reads its 1000 rows as an analyst"
exit $FAILED
