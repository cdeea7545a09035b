#!/bin/bash
# State: mended
# CI: no
# A backfill loads 15 million rows and then updates a third of them. Meanwhile an analyst reads another table.
. "$(dirname "$0")/../lib/base.sh"; up --store-latency 2s..5s
q "$OLTP" -c "CREATE TABLE other (n int)"
q "$OLTP" -c "CREATE TABLE t AS SELECT n, md5(n::text), now() AS at FROM generate_series(1, ${ROWS:-15000000}) n" \
    -c "SELECT pg_sleep(20)" -c "UPDATE t SET at = now() WHERE n % 3 = 0" -c "SELECT pg_sleep(10)" >/dev/null & job=$!
slowest=0
while kill -0 $job 2>/dev/null; do
    q "$OLTP" -c "INSERT INTO other VALUES (1)"; start=$(date +%s%3N)
    until q "$OLAP" -c "SELECT count(*) FROM other" >/dev/null 2>&1 || ! kill -0 $job 2>/dev/null; do :; done
    waited=$(($(date +%s%3N) - start)); slowest=$((waited > slowest ? waited : slowest))
done
[ $slowest -le 1000 ] || bad "a fresh read of another table took $slowest ms"
exit $FAILED
