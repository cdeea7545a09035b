#!/bin/bash
# Bug: W293
# State: mended
# CI: no
# Its margin of 50 ms needs a machine that is not starved.
# Promised: each answer to a pooled session is one that a backend of its own could give.
# Incremental copies take the oldest xact_start in pg_stat_activity as a watermark: no row with an earlier now() can still come.
# If the gateway answered a BEGIN itself, that would be in no view while it queued, and its rows would land behind the watermark.
# The control is SAME_REQUEST=1, where BEGIN is sent with the statement, and so is never answered by the gateway.
. "$(dirname "$0")/../lib.sh"
up --own-backends 1 --pool-size "${POOL:-2}" --query-nodes 0 --safekeepers 1 --pageserver-memory 2GB --set shared_buffers=64MB
q "$OLTP" -c "CREATE TABLE event (id bigserial PRIMARY KEY, at timestamptz DEFAULT now()); CREATE INDEX ON event (at)" || exit 2
cat >"$DIR/f.py" <<'PY'
import os, sys, threading, time
from plain import *
copier, end = Client(sys.argv[1]), time.time() + 20; copier.rows("SELECT pg_backend_pid()")
def write(k):
    c, work = Client(sys.argv[1]), "INSERT INTO event SELECT FROM generate_series(1, 20000) i WHERE i = 1"
    while time.time() < end:
        if k % 30: c.rows(work); continue
        for sql in ["BEGIN; " + work] if os.environ.get("SAME_REQUEST") else ["BEGIN", work]: c.rows(sql)
        c.rows("COMMIT")
writers = [threading.Thread(target=write, args=[k]) for k in range(150)]; [it.start() for it in writers]
copied, last = set(), "-infinity"
while time.time() < end:
    # 50 ms is far more than PostgreSQL takes from reading its clock to showing the transaction.
    (mark,), *ids = copier.rows(f"""SELECT set_config('copy.mark', (min(xact_start) - interval '50 ms')::text, true) FROM pg_stat_activity WHERE datname = current_database();
        SELECT id FROM event WHERE at >= '{last}' AND at < current_setting('copy.mark')::timestamptz""")
    copied |= set(ids); last = max(last, mark)
[it.join() for it in writers]
due = set(copier.rows(f"SELECT id FROM event WHERE at < '{last}'"))
if not due: sys.exit("no row was judged")
print(f"{'BAD: ' * bool(due - copied)}the copy lacks {len(due - copied)} of {len(due)} rows"); sys.exit(bool(due - copied))
PY
PYTHONPATH=$HERE/lib python3 "$DIR/f.py" "$OLTP" || FAILED=1
exit $FAILED
