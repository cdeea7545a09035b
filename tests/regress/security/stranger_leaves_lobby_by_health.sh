#!/bin/bash
# Bug: S4
# State: mended
. "$(dirname "$0")/../lib.sh"
# docs/security.md: "A connection waits in a bounded lobby until it has proved who it is", and floods harm no established client.
# But GET /health needs no token, and any request that succeeds with an Authorization header is taken to have proved itself.
# So a stranger who sends "Authorization: x" keeps any number of connections to every node's status port. Here that uses up the
# safekeepers' descriptors (their limit is lowered to 4,096 to keep it short). The same flood without the header is the control.
ulimit -n 16000 || exit 2
(ulimit -n "${FILES:-4096}"; up) || exit 2
OLTP=$(st "s['oltp_url']"); q "$OLTP" -c "CREATE TABLE t (n int, pad text)" || exit 2
KEEPERS=$(st "' '.join('%s:%d:%s' % (k, x['pids'][0], x['metrics_url'].split(':')[2].split('/')[0]) for k, x in n.items() if x['role'] == 'safekeeper')")
"$PY" - "$OLTP" $KEEPERS <<'PYTHON' || FAILED=$?
import os, socket, sys, threading, time, psycopg
url, keepers = sys.argv[1], [it.split(':') for it in sys.argv[2:]]

def flood(port, header, held):
    for _ in range(4500):
        try:
            s = socket.create_connection(('127.0.0.1', int(port)), 3); held.append(s)
            s.sendall(b'GET /health HTTP/1.1\r\nHost: x\r\n' + header + b'\r\n'); s.recv(1000)
        except OSError: return

def files(pid):
    try: return len(os.listdir(f'/proc/{pid}/fd'))
    except OSError: return 'dead'

def trial(title, header):
    session, held = psycopg.connect(url, autocommit=True), []
    session.execute('SELECT pg_backend_pid()')
    floods = [threading.Thread(target=flood, args=(port, header, held)) for _, _, port in keepers]
    [it.start() for it in floods]; [it.join() for it in floods]
    counts = {name: files(pid) for name, pid, _ in keepers}
    try:   # 50 MB of log, so that it goes on to new segments
        for _ in range(50): session.execute("INSERT INTO t SELECT n, repeat('x', 1000) FROM generate_series(1, 1000) n")
        error = None
    except psycopg.Error as e: error = str(e).splitlines()[0]
    print(f'{title}: open files {counts}; an established writer: {error or "all 50 commits succeeded"}')
    [s.close() for s in held]; time.sleep(2)
    return error is None and all(n != 'dead' and n < 2500 for n in counts.values())

if not trial('without the header', b''): sys.exit(2)
if not trial('with "Authorization: x"', b'Authorization: x\r\n'):
    print('BAD: strangers have left the lobby'); sys.exit(1)
PYTHON
grep -hi 'too many open files' "$DIR"/c/logs/safekeeper* | grep -v accept | tail -n 3 | cut -c1-220; problems
exit $FAILED
