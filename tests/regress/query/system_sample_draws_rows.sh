#!/bin/bash
# Bug: K13
# State: mended
# CI: no
# K13. TABLESAMPLE SYSTEM draws single rows, and PostgreSQL whole pages (P34).
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
# shellcheck disable=SC2119
up
q "$OLTP" -c "CREATE TABLE t AS SELECT i / 226 AS page FROM generate_series(0, 22599) i" && tm checkpoint >/dev/null &&
    q "$OLTP" -c "INSERT INTO t SELECT i / 226 FROM generate_series(22600, 45199) i; CREATE TABLE pages AS SELECT DISTINCT page, (ctid::text::point)[0] AS block FROM t" || exit 2
[ "$(q "$OLTP" -c "SELECT count(*) FROM pages")" = 200 ] || exit 2
MUST_ANSWER=1 same "SET tidemark.fallback = off; SELECT min(n), count(*) BETWEEN 10 AND 95 AS quarter FROM (SELECT count(*) AS n FROM t TABLESAMPLE SYSTEM (25) GROUP BY page) drawn;
    SELECT count(*) % 226 AS rest, count(*) BETWEEN 2260 AND 22000 AS quarter FROM t TABLESAMPLE SYSTEM (25);
    SELECT count(*) FROM t TABLESAMPLE SYSTEM (0); SELECT count(*) FROM t TABLESAMPLE SYSTEM (100);"
exit $FAILED
