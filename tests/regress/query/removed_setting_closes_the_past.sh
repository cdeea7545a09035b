#!/bin/bash
# Bug: W129
# State: mended
# W93 rest. Promised: every position within the retention can be read, by the row store too (P31, P119).
# Once a stored setting such as app.flag is removed, every later session's queries that need the row store fail at the positions that had it,
# though they do not read it. The error says "connect again", which does not help.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up
q "$OLTP" -c "CREATE TABLE note AS SELECT 'dogs' AS body; ALTER DATABASE postgres SET app.flag = on" && THEN=$(q "$OLTP" -c "SELECT pg_current_wal_lsn()") || exit 2
past() { ask "$OLAP" "SET tidemark.read_at = '$THEN'" "SELECT count(*) FROM note WHERE to_tsvector('english', body) @@ 'dog'"; }
[ "$(past)" = 1 ] && q "$OLTP" -c "ALTER DATABASE postgres RESET app.flag" || exit 2
got=$(past); [ "$got" = 1 ] || bad "expected 1 in a new session, got $got"
exit $FAILED
