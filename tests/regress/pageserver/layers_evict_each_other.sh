#!/bin/bash
# Bug: B1
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# promises.md: faults and small disks "cost only time", and statements end. A table of 8 MB is changed in each of 11 change layers that
# other writes have made large. Together they exceed --pageserver-disk + 1 GiB, so a scan fetches whole layers again for every few
# pages: gigabytes for each megabyte. Needs 5 GB of disk. CONTROL=1 gives the pageserver room.
DISK=200MB; [ -n "${CONTROL:-}" ] && DISK=16GiB
up --safekeepers 1 --replicas 1 --query-nodes 0 --pageserver-disk $DISK --memory-table 256MB --set max_wal_size=128MB --set autovacuum=off
q "$OLTP" -c "CREATE EXTENSION pgcrypto; CREATE TABLE small (id int, n int) WITH (fillfactor = 10);
              INSERT INTO small SELECT g, 0 FROM generate_series(1, 22000) g" && tm checkpoint --compact >/dev/null 2>&1 || exit 2
for _ in $(seq 11); do
    q "$OLTP" -c "BEGIN; CREATE TABLE other AS SELECT gen_random_bytes(1000) FROM generate_series(1, 135000); ROLLBACK" \
        -c "UPDATE small SET n = n + 1 WHERE id % 22 = 0" && tm checkpoint >/dev/null 2>&1 || exit 2
done
fetches() { curl -s "$(st "n['pageserver-1']['metrics_url']")" | awk '/^tidemark_pageserver_fetches_total/ {print $2}'; }
echo "change layers in the bucket: $(du -cm "$(st "s['store']['dir']")"/pages/0/*/changes-* | tail -1 | cut -f1) MB"
tm handover >/dev/null 2>&1; before=$(fetches); began=$SECONDS
got=$(timeout 100 psql -XqAt "$OLTP" -c "SELECT sum(n) FROM small" 2>&1); fetched=$(($(fetches) - before))
echo "the scan: [${got:-no answer}] after $((SECONDS - began)) s, and $fetched fetches of whole layers"
[ "$got" = 11000 ] && [ $fetched -le 50 ] || bad "the layers evict each other"
exit $FAILED
