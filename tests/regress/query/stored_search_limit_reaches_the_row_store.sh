#!/bin/bash
# Bug: W129
# State: mended
# W93 again. Promised: the row store answers under the session's settings (P119).
# The fix covers only names with a dot. A gin_fuzzy_search_limit that is stored after the login, or was stored at a past position,
# still applies there, and a search silently loses nearly all its rows. The control asks before it is stored.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up; open rows "$OLTP"; open columns "$OLAP"
q "$OLTP" -c "CREATE TABLE note AS SELECT (CASE WHEN i <= 2000 THEN 'dog' ELSE 'cat' END)::tsvector words FROM generate_series(1, 100000) i;
    CREATE INDEX ON note USING gin (words); ANALYZE note" || exit 2
ASK="SELECT count(*) FROM note WHERE words @@ 'dog'"
judge() { [[ $2 = 2000 || $2 =~ ERROR:\ +(0A000|55000) ]] || bad "$1: expected 2000, got $2"; }
[ "$(tell columns "$ASK")" = 2000 ] && q "$OLTP" -c "ALTER DATABASE postgres SET gin_fuzzy_search_limit = 10" && [ "$(tell rows "$ASK")" = 2000 ] || exit 2
judge "an older session" "$(tell columns "$ASK")"
THEN=$(q "$OLTP" -c "SELECT pg_current_wal_lsn()" -c "ALTER DATABASE postgres RESET ALL") || exit 2
judge "a later session in the past" "$(ask "$OLAP" "SET tidemark.read_at = '$THEN'" "$ASK")"
exit $FAILED
