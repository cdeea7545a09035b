#!/bin/bash
# Bug: C13
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"; up; role
# crates/olap/query/README.md: SQL runs on threads of its own, "and sessions on others again, so that they notice a cancel". But a Bind's
# parameters are decoded on those others, and a binary numeric costs the square of its length. One such message for each core, from a role
# with no grant, and for minutes nobody can log in, be answered, cancel or terminate. The node is held to two cores here, to keep it small.
kill -9 "$(st "n['query-1']['pids'][0]")"; sleep 1
taskset -c "$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[:2], sep=",")')" "$BIN" node start query-1 --dir "$DIR/c" >/dev/null 2>&1
for _ in $(seq 60); do q "$OLAP" -c SELECT >/dev/null 2>&1 && break; sleep 0.5; done
"$PY" - "$OLAP" "$U_OLAP" <<'PYTHON' || FAILED=$?
import select, struct, sys, time, psycopg
def numerics(count, groups):   # Each is 1: all its digits but the first are beyond its scale.
    one = struct.pack('!HhHH', groups, 0, 0, 0) + b'\0\1' * groups
    return struct.pack('!iiiii', 1, 0, 1700, count, 1) + (struct.pack('!i', len(one)) + one) * count
def trial(title, array):
    bystander, senders = psycopg.connect(sys.argv[1], autocommit=True).pgconn, []
    for _ in range(2): senders.append(psycopg.connect(sys.argv[2], autocommit=True).pgconn); senders[-1].exec_(b'PREPARE p (numeric[]) AS SELECT cardinality($1)')
    for it in senders: it.nonblocking = 0; it.send_query_prepared(b'p', [array], [1])
    time.sleep(3); began = time.time(); bystander.send_query(b'SELECT 1')
    is_answered = bool(select.select([bystander.socket], [], [], 45)[0])
    print(f'beside {title}, an open session\'s SELECT 1', f'took {time.time() - began:.1f} s' if is_answered else 'had no answer in 45 s')
    try: psycopg.connect(sys.argv[1], connect_timeout=15).close()
    except psycopg.Error as error: print('and the superuser cannot log in:', error); return False
    return is_answered
if not trial('two arrays of 60 MB with short numerics', numerics(300000, 95)): sys.exit(2)
if not trial('two arrays of 60 MB with long numerics', numerics(450, 65535)): print('BAD: the node is deaf'); sys.exit(1)
PYTHON
exit $FAILED
