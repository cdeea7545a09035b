#!/bin/bash
# Bug: B165
# State: open
# Near B120. docs/sql.md: sorts spill, and only what is listed fails with 53200 (P179).
# A sort of 600 MB by an integer fails if each row has 20 kB. The control has as many bytes in rows of 3 kB. Small memory stands in for a large table.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up --query-memory 1GB
sorts() { q "$OLTP" -c "CREATE TABLE $1 AS SELECT i AS id, repeat(md5(i::text), $2) AS body FROM generate_series(0, 18750000 / $2) i" && tm checkpoint >/dev/null 2>&1 || exit 2
    GOT=$(ask "$OLAP" "SET tidemark.max_wait = '60s'" "SELECT sum(length(body)) FROM (SELECT body FROM $1 ORDER BY -id OFFSET 1) s"); [ "$GOT" = 600000000 ]; }
sorts control 100 || { echo "$GOT"; exit 2; }
sorts wide 625 || bad "$GOT"
exit $FAILED
