#!/bin/bash
# Bug: U9
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# docs/promises.md: "Every position within retention can be read". A dropped table can be, but no table of a database that has been dropped since.
up
q "$OLTP" -c "CREATE DATABASE shop" || exit 2
shop() { sed -E 's|(@[^/]*)/[^?]*|\1/shop|' <<<"$1"; }
q "$(shop "$OLTP")" -c "CREATE TABLE booking AS SELECT generate_series(1, 10) AS id" && old=$(q "$OLTP" -c "SELECT pg_current_wal_lsn()") || exit 2
count() { PGOPTIONS="-c tidemark.read_at=$old" q "$(shop "$OLAP")" -c "SELECT count(*) FROM booking" 2>&1; }
[ "$(count)" = 10 ] && q "$OLTP" -c "DROP DATABASE shop WITH (FORCE)" && q "$OLAP" -c "SELECT 1" >/dev/null || exit 2
answer=$(count)
[ "$answer" = 10 ] || bad "$old was read a moment ago, and now: $answer"
exit $FAILED
