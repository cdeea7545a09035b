#!/bin/bash
# Bug: B108
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# A lone GROUP BY or count(DISTINCT) fails with 53200 where it should spill. Control: MEMORY=8GB.
up --query-memory "${MEMORY:-1GB}" --postgres "${PG:-15}"
q "$OLTP" -c "CREATE TABLE part AS SELECT g id, 'lane-of-the-north-' || g % 41 lane, md5(g::text) customer, g::int8 * 7919 % 200003 parcel FROM generate_series(1, 100000) g" \
  -c "CREATE VIEW booking AS $(for i in $(seq 0 49); do [ "$i" = 0 ] || echo UNION ALL; echo "SELECT lane, customer, parcel + $i * 1000 parcel FROM part"; done)" || exit 2
tm checkpoint >/dev/null 2>&1 || exit 2
for sql in "SELECT lane, count(DISTINCT customer), count(DISTINCT parcel) FROM booking GROUP BY 1 ORDER BY 1" \
           "SELECT count(*) FROM (SELECT DISTINCT lane, customer, parcel FROM booking) x"; do
    rows=$(q "$OLTP" -c "$sql") || exit 2
    for i in 1 2 3; do got=$(q "$OLAP" -c "$sql" 2>&1); [ "$got" = "$rows" ] || bad "$sql: ${got:0:160}"; done
done
exit "$FAILED"
