#!/bin/bash
# Bug: B55
# State: open
# Race: it depends on the load, and has been seen to pass.
. "$(dirname "$0")/../lib.sh"
# B55. The pages of an updated table need layers that the disk has no room to keep, while six sessions read its past. Within 120 s of the last update `latest` must give the table (P7).
# Seed 290603 of the promise check takes six minutes and over 1 GB of layers to get there, on a store of 2 to 5 s. This has a fifth of those layers.
# To make up for it the store is six times slower, the pageserver has memory for half the transfers, and a sparse file that is set aside takes the disk's room.
up --replicas 1 --query-memory 3GB --pageserver-disk 64MB --pageserver-memory 2GB
node=$DIR/c/nodes/pageserver-1
ask() { why=$(q "$OLAP" -v VERBOSITY=verbose "$@" 2>&1); }
# On a busy machine the bug shows here already, before the store is slow.
is_fresh() { ask -c "SET tidemark.max_wait = '30s'" -c "SELECT count(*) FROM bulk" && return
    echo "$why"; [[ $why == *57P03* ]] || exit 2; bad "\`latest\` took over 30 s with no fault"; exit 1; }
# No image takes the place of the changes, as in that run, where the cuts were behind too.
touch "$node/hold-transcoder"
q "$OLTP" -c "CREATE TABLE bulk WITH (fillfactor = 25, autovacuum_enabled = off) AS SELECT i AS id, 0 AS v, md5(i::text) || md5((-i)::text) AS pad FROM generate_series(1, 600000) i" || exit 2
for part in $(seq 0 31); do
    q "$OLTP" -c "UPDATE bulk SET v = v + 1, pad = md5(random()::text) || md5(random()::text) WHERE id % 8 = $part % 8" -c "SELECT pg_current_wal_lsn()" >>"$DIR/positions" || exit 2
done
is_fresh && tm node stop pageserver-1 >/dev/null 2>&1 || exit 2
mkdir "$node/aside" && truncate -s 1100M "$node/aside/seen-18446744073709551615-0" && tm node start pageserver-1 >/dev/null 2>&1 || exit 2
# It never ends, but has the layers published, so that they are evicted.
tm checkpoint >/dev/null 2>&1 &
for _ in $(seq 200); do [ "$(du -sm "$node/layers" 2>/dev/null | cut -f1)" -gt 20 ] || break; sleep 0.1; done
is_fresh && tm store-faults --latency 20s..25s >/dev/null || exit 2
for reader in 1 2 3 4 5 6; do
    while sleep 0.3; do q "$OLAP" -c "SET tidemark.read_at = '$(shuf -n 1 "$DIR/positions")'" -c "SELECT sum(v) FROM bulk"; done >/dev/null 2>&1 &
done
q "$OLTP" -c "UPDATE bulk SET v = v + 1 WHERE id % 8 = 0" -c "UPDATE bulk SET v = v + 1 WHERE id % 8 = 1" || exit 2
updated=$SECONDS
until ask -c "SELECT sum(v) FROM bulk"; do
    [[ $why == *57P03* ]] || { echo "$why"; FAILED=2; break; }
    [ $((SECONDS - updated)) -lt 120 ] || { bad "120 s after the update: $why"; break; }
    sleep 0.3
done
echo "set up in $updated s; \`latest\` was tried for $((SECONDS - updated)) s"
kill $(jobs -p) 2>/dev/null
tm down --now >/dev/null 2>&1
exit $FAILED
