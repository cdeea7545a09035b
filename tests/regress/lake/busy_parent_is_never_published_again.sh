#!/bin/bash
# Bug: B3
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# docs/iceberg.md: "Cuts come every 10 to 60 s while anything is written", and a held-back table "catches up by itself". A parent
# moves only in a cut that holds none of its partitions back. With 512 hash partitions, a trickle of updates and the store
# latency that the brief asks for, every cut holds some back. So other engines keep reading the parent as it was before the
# load, for as long as the load lasts, and each `checkpoint` exits 0. PARTITIONS=8 is the control. It takes three to five minutes.
up
q "$OLTP" -c "CREATE TABLE booking (id int, version int) PARTITION BY HASH (id)" -c "DO \$\$ BEGIN FOR i IN 0..${PARTITIONS:-512} - 1 LOOP
    EXECUTE format('CREATE TABLE booking_%s PARTITION OF booking FOR VALUES WITH (MODULUS ${PARTITIONS:-512}, REMAINDER %1\$s)', i); END LOOP; END \$\$" \
    -c "INSERT INTO booking SELECT g, 0 FROM generate_series(1, 20000) g" || exit 2
catalog="$(st "s['catalog_url']")/v1/5/namespaces/public/tables"; token=$(st "s['catalog_token']")
served() { curl -s -H "Authorization: Bearer $token" "$catalog/booking" | python3 -c "
import json, sys
answer = json.load(sys.stdin)
print(answer['metadata']['snapshots'][0]['summary']['tidemark.lsn'] if 'metadata' in answer else 'refused: ' + answer['error']['message'])"; }
for _ in $(seq 20); do tm checkpoint >/dev/null 2>&1; first=$(served); [[ $first == 0/* ]] && break; sleep 3; done
[[ $first == 0/* ]] && tm store-faults --latency 2s..5s >/dev/null 2>&1 || { echo "$first"; exit 2; }
echo "before the load, the parent is at $first"
while [ -d "$DIR" ] && [ ! -e "$DIR/stop" ]; do q "$OLTP" -c "UPDATE booking SET version = version + 1 WHERE random() < 0.02"; sleep 1; done &
sleep 2; moved=0; end=$((SECONDS + ${SECONDS_MAX:-150}))
while [ $SECONDS -lt $end ] && [ $moved = 0 ]; do
    position=$(timeout 200 "$BIN" checkpoint --dir "$DIR/c" 2>/dev/null); code=$?; now=$(served)
    echo "$SECONDS s: checkpoint at $position exits $code; the parent is at $now"
    [ "$now" = "$first" ] || moved=1
done
touch "$DIR/stop"; wait; tm store-faults --clear >/dev/null 2>&1
[ $moved = 1 ] || bad "the parent has not moved since the load began"
exit $FAILED
