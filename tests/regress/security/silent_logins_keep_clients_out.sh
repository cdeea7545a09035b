#!/bin/bash
# Bug: B14
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"; up
# docs/security.md: "A connection waits in a bounded lobby until it has proved who it is", and new ones "get in at the rate at which the
# lobby turns over: about a thousand a second". At the gateway a stranger leaves that lobby by sending a startup packet, takes one of the
# sessions' places, and then competes at random for 256 logins that turn over 51 a second. So 4,000 silent connections, opened once,
# keep honest clients out for up to 80 s, and a trickle of 60 a second for good. The control sends no startup packet.
ulimit -n 10000 || exit 2
"$PY" - "$OLTP" "${PORT:-7400}" <<'PYTHON' || FAILED=$?
import socket, statistics, struct, sys, time, psycopg
from concurrent.futures import ThreadPoolExecutor
def log_in(_):
    began = time.time()
    try: psycopg.connect(sys.argv[1], connect_timeout=45).close()
    except psycopg.Error: return 45.0
    return time.time() - began
def trial(title, packet):
    strangers = []
    for _ in range(4000): strangers.append(socket.create_connection(('127.0.0.1', int(sys.argv[2])))); strangers[-1].sendall(packet)
    with ThreadPoolExecutor(9) as pool: waits = sorted(pool.map(log_in, range(9)))
    [it.close() for it in strangers]; print(f'{title}: nine honest logins took', ' '.join(f'{it:.0f}' for it in waits), 's (45 is a failure)')
    return max(waits)
control, body = trial('beside 4,000 that say nothing', b''), struct.pack('!I', 3 << 16) + b'user\0nobody\0\0'
if control > 35: sys.exit(2)
time.sleep(2)
if trial('beside 4,000 that name a user', struct.pack('!I', 4 + len(body)) + body) > 40: print('BAD: clients are kept out'); sys.exit(1)
PYTHON
exit $FAILED
