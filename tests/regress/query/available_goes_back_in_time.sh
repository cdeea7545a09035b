#!/bin/bash
# Bug: W32
# State: mended
. "$(dirname "$0")/../lib.sh"
# INTERFACE.md: `available` is "the newest position that the node has". A statement that names a table which is taking in a large change
# silently reads all its tables at an older position, so one session sees a committed row, and then sees it gone.
# Right: a session's positions never fall (it may wait, or get 57P03). CONTROL=1 leaves out the large change.
up
q "$OLTP" -c "CREATE TABLE orders (id int); CREATE TABLE big AS SELECT g AS id, 0 AS n, md5(g::text) AS v FROM generate_series(1, 1500000) g" || exit 2
tm checkpoint >/dev/null 2>&1 || exit 2
OLTP=$OLTP OLAP=$OLAP timeout 150 "$PY" - <<'PY'
import itertools, os, threading, time, psycopg
connect = lambda k: psycopg.connect(os.environ[k], autocommit=True, prepare_threshold=None)
def orders(c=connect('OLTP')):
    for i in itertools.count(): c.execute("INSERT INTO orders VALUES (%s)", [i]); time.sleep(0.01)
def bulk(c=connect('OLTP')):
    for _ in range(3): time.sleep(2); os.environ.get('CONTROL') or c.execute("UPDATE big SET n = n + 1")
    time.sleep(5)
analyst = connect('OLAP'); analyst.execute("SET tidemark.read_at = 'available'")
threading.Thread(target=orders, daemon=True).start(); job = threading.Thread(target=bulk, daemon=True); job.start()
statements = itertools.cycle(["SELECT count(*), tidemark_position() FROM orders",
                              "SELECT count(*), tidemark_position() FROM orders WHERE EXISTS (SELECT FROM big WHERE id = 1)"])
number = lambda lsn: int(lsn.split('/')[0], 16) << 32 | int(lsn.split('/')[1], 16)
last, falls, answered, refused = (0, '0/0'), [], 0, 0
while job.is_alive():
    try: now = analyst.execute(next(statements)).fetchone(); answered += 1
    except psycopg.errors.CannotConnectNow: refused += 1; continue
    if now[0] < last[0] or number(now[1]) < number(last[1]): falls.append((last[0] - now[0], last, now))
    last = now; time.sleep(0.02)
print(f"{answered} statements were answered and {refused} refused; the position fell {len(falls)} times")
if falls: _, a, b = max(falls); print(f"the worst: {a[0]} orders at {a[1]}, and in the next statement {b[0]} orders at {b[1]}. No order is ever deleted")
print(end='', flush=True); os._exit(3 if falls else 0 if answered else 2)
PY
case $? in 0) ;; 3) bad "one session at 'available' saw committed rows, and then did not";; *) exit 2;; esac
exit $FAILED
