#!/bin/bash
# Bug: C15
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"; up --own-backends 0; role
# docs/security.md bounds the memory that a role without grants can take, and ARCHITECTURE.md says that every cache has a bound.
# A pooled session's prepared statements are bounded by their texts alone, but the gateway also keeps their parameters' types: 256 kB
# for a statement of 12 bytes, 256 MB for a session. No backend is left for the primary to end, and the gateway has no limit, so
# some hundred idle sessions take it to the kernel's killer. Here 12 sessions prepare 400 statements each.
"$PY" - "$U_OLTP" "$(st "n['gateway-1']['pids'][0]")" <<'PYTHON' || FAILED=$?
import re, sys, psycopg
def gateway_mb(): return int(re.search(r'VmRSS:\s*(\d+)', open(f'/proc/{sys.argv[2]}/status').read())[1]) >> 10
def sessions(parameters):
    held = []
    for number in range(12):
        session = psycopg.connect(sys.argv[1], autocommit=True, prepare_threshold=None); held.append(session)
        try:
            with session.transaction():
                for n in range(400): session.pgconn.prepare(b'p%d' % n, b'SELECT %d' % (1000 * number + n), [23] * parameters)
        except psycopg.Error as error: print('refused:', error); break
    mb = gateway_mb(); print(f'with {parameters} parameters each, the gateway has {mb} MB')
    [it.close() for it in held]; return mb
if sessions(5) > 500: sys.exit(2)
if sessions(65000) > 500: print('BAD: 12 idle sessions of a role without grants hold that'); sys.exit(1)
PYTHON
exit $FAILED
