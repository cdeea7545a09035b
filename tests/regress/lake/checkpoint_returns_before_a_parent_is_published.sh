#!/bin/bash
# Bug: B2
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# docs/promises.md: "`checkpoint` returns only once all that was committed is in the store and published", and it "waits for slow
# tables". It waits for the partition, but the parent is served from the last cut that held no partition back. So after a load into
# a partition that is also written by others, `checkpoint` exits 0 and other engines read the parent without any of the load.
# The store has the latency that the brief asks for. The partition itself is the control.
up --pageserver-memory 2GB
q "$OLTP" -c "CREATE TABLE booking (id int, note text) PARTITION BY RANGE (id); CREATE TABLE booking_now PARTITION OF booking DEFAULT" \
    -c "INSERT INTO booking VALUES (0, '')" || exit 2
tm checkpoint >/dev/null 2>&1 && tm store-faults --latency 2s..5s >/dev/null 2>&1 || exit 2
catalog="$(st "s['catalog_url']")/v1/5/namespaces/public/tables"; token=$(st "s['catalog_token']")
served() { curl -s -H "Authorization: Bearer $token" "$catalog/$1" | python3 -c "
import json, sys
answer = json.load(sys.stdin)
summary = answer['metadata']['snapshots'][0]['summary'] if 'metadata' in answer else None
print(summary['total-records'] + ' rows at ' + summary['tidemark.lsn'] if summary else 'refused: ' + answer['error']['message'])"; }
while [ -d "$DIR" ] && [ ! -e "$DIR/stop" ]; do q "$OLTP" -c "INSERT INTO booking VALUES (-1, '')" 2>/dev/null; sleep 0.2; done &
q "$OLTP" -c "INSERT INTO booking SELECT g, (SELECT string_agg(encode(sha512((g * 20 + i)::text::bytea), 'base64'), '')
              FROM generate_series(1, 18) i) FROM generate_series(1, 220000) g" || exit 2
position=$(timeout 200 "$BIN" checkpoint --dir "$DIR/c" 2>"$DIR/err"); code=$?
served booking >"$DIR/parent" & reader=$!
partition=$(served booking_now); wait $reader; parent=$(cat "$DIR/parent"); touch "$DIR/stop"; wait
tm store-faults --clear >/dev/null 2>&1
echo "checkpoint at $position exits $code"; echo "partition: $partition"; echo "parent:    $parent"
[ $code = 0 ] && [[ $parent == [0-9]* ]] && [ "${parent%% *}" -lt 220000 ] && bad "the parent lacks 220000 rows that were committed before the checkpoint"
exit $FAILED
