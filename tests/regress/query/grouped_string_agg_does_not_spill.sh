#!/bin/bash
# Bug: B165
# State: open
# B120. docs/sql.md: aggregates spill, and only what is listed fails with 53200, such as one group of string_agg (P179).
# Here no group has over 210 kB. The control sorts the same 600 MB. Small memory stands in for a large table.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up --query-memory 1GB
q "$OLTP" -c "CREATE TABLE doc AS SELECT i AS id, repeat(md5(i::text), 100) AS body FROM generate_series(1, 190000) i" && tm checkpoint >/dev/null 2>&1 || exit 2
gives() { GOT=$(ask "$OLAP" "SET tidemark.max_wait = '60s'" "SELECT sum(length(s)) FROM ($2) g (s)"); [ "$GOT" = "$1" ]; }
gives 607996800 "SELECT body FROM doc ORDER BY -id OFFSET 1" || { echo "$GOT"; exit 2; }
gives 608000000 "SELECT string_agg(body, '') FROM doc GROUP BY id % 3000" || bad "$GOT"
exit $FAILED
