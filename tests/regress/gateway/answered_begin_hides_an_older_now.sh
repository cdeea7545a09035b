#!/bin/bash
# Bug: W293
# State: mended
# Promised: each answer to a pooled session is one that a backend of its own could give.
# Incremental copies take the oldest xact_start in pg_stat_activity as a watermark: no row with an earlier now() can still come.
# If the gateway answered a BEGIN itself, that would be in no view while it queued, and its rows would land behind the watermark.
# So a look at that view, between the answer to a BEGIN and the sending of its COMMIT, must show the transaction, unless its now() is later.
. "$(dirname "$0")/../lib.sh"
up --own-backends 1 --pool-size "${POOL:-2}" --query-nodes 0 --safekeepers 1 --pageserver-memory 2GB --set shared_buffers=64MB
q "$OLTP" -c "CREATE TABLE event (id bigserial PRIMARY KEY, at timestamptz DEFAULT now()); CREATE INDEX ON event (at)" || exit 2
cat >"$DIR/f.py" <<'PY'
import sys, time
from concurrent.futures import ThreadPoolExecutor
from plain import *
WORK, MICROS = "INSERT INTO event SELECT FROM generate_series(1, 20000) i WHERE i = 1", "(extract(epoch FROM {}) * 1e6)::bigint".format
end, judged, hidden = time.time() + 20, [], []
def crowd():
    client = Client(sys.argv[1])
    while time.time() < end: client.rows(WORK)
def write():
    client, copier = Client(sys.argv[1]), Client(sys.argv[2])
    while time.time() < end or len(judged) < 20:
        client.rows("BEGIN")
        client.send(query(f"{WORK} RETURNING {MICROS('at')}"))
        (looked,), *shown = copier.rows(f"SELECT {MICROS('now()')}; SELECT {MICROS('xact_start')} FROM pg_stat_activity WHERE xact_start IS NOT NULL")
        ((began,),) = client.reply().rows
        client.rows("COMMIT")
        judged.append(began)
        if int(began) < int(looked) and began not in [it for it, in shown]: hidden.append(began)
with ThreadPoolExecutor(150) as pool: [it.result() for it in [pool.submit(crowd if k % 30 else write) for k in range(150)]]
print(f"{len(hidden)} of {len(judged)} transactions were hidden"); sys.exit(10 * bool(hidden))
PY
PYTHONPATH=$HERE/lib python3 "$DIR/f.py" "$OLTP" "$(st "[x['url'] for x in n.values() if x['state'] == 'leading'][0]")"
case $? in 0) ;; 10) bad "a transaction with an earlier now() was in no view" ;; *) exit 2 ;; esac
exit $FAILED
