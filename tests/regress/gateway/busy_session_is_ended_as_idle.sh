#!/bin/bash
# Bug: B10
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# Pausing a node "may cost time, never a right answer", and a pooled session "gets the answers that its own backend would give". A session that is never idle
# is ended for idleness, because Tidemark's own waits are counted as its: (1) the wait for a majority, by idle_in_transaction_session_timeout, which
# rolls its transaction back; (2) the wait for a turn, by idle_session_timeout.
up --own-backends 0 --pool-size 1 --query-nodes 0
KEEPERS=$(st "' '.join(str(x['pids'][0]) for x in n.values() if x['role']=='safekeeper')")
OLTP=$OLTP KEEPERS=$KEEPERS timeout 100 "$PY" - <<'PY'
import os, signal, sys, threading, time, psycopg
connect = lambda: psycopg.connect(os.environ['OLTP'], autocommit=True, prepare_threshold=None)
def outcome(c, *statements):
    try: return [c.execute(sql).statusmessage for sql in statements][-1]
    except psycopg.Error as e: return f"{e.sqlstate} {str(e).splitlines()[0]}"
signal_all = lambda it: [os.kill(int(pid), it) for pid in os.environ['KEEPERS'].split()]
c = connect(); c.execute("CREATE TABLE t (n int); SET idle_in_transaction_session_timeout = '300ms'")
work = "BEGIN; INSERT INTO t VALUES (1) RETURNING n", "COMMIT"
if outcome(c, *work) != 'COMMIT': sys.exit(2)
signal_all(signal.SIGSTOP); threading.Timer(.6, signal_all, [signal.SIGCONT]).start()
first = outcome(c, *work); print("(1) with the safekeepers paused for 600 ms:", first); time.sleep(5)
c, busy = connect(), [connect() for _ in range(6)]
c.execute("SET idle_session_timeout = '3s'")
for b in busy: b.pgconn.send_query(b"DO $$BEGIN FOR i IN 1..9000 LOOP PERFORM pg_sleep(0.0005); END LOOP; END$$")
time.sleep(.3); second = outcome(c, "SELECT 1"); print("(2) 0.3 s after its last statement, with others busy:", second)
PY
[ $? = 0 ] || exit 2
grep -ho "FATAL: *terminating connection due to idle.*" "$DIR"/c/logs/primary-*.log && bad "a session was ended for idleness while it waited for Tidemark"
exit $FAILED
