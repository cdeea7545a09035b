#!/bin/bash
# Bug: B212
# State: mended
# CI: no
# Promised: roles and grants apply as they are now, at any position within the retention (P31, docs/security.md).
# COPY of a table asks the row store for its generated columns, as the session's role. One that was made later gets 28000. The control is COPY of a query.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TABLE booking AS SELECT 1 AS id" && EARLIER=$(q "$OLTP" -c "SELECT pg_current_wal_lsn()") || exit 2
role; q "$OLTP" -c "GRANT SELECT ON booking TO u" || exit 2
copy() { [ "$(q "$U_OLAP" -c "SET tidemark.read_at = '$EARLIER'" -c "COPY $1 TO STDOUT")" = 1 ]; }
copy "(TABLE booking)" || exit 2
copy booking || bad "it may read the table, and cannot copy it"
exit $FAILED
