#!/bin/bash
# Bug: W12
# State: mended
. "$(dirname "$0")/../lib.sh"
# "What a role without grants does costs it its statement or its session." It sets some custom settings whose names begin with a
# letter that is not ASCII. When the next session moves into that backend, the shim leaves PostgreSQL's table of settings out of order, has it
# reallocated under its own loop, and corrupts the heap. The backend dies of SIGSEGV or SIGABRT, which ends the primary. It can be repeated at will.
up --query-nodes 0; role          # The pool is as it comes.
term() { st "s['term']"; }
try() { U_OLTP=$U_OLTP timeout 80 "$PY" - "$1" <<'PY'
import os, sys, psycopg
connect = lambda: psycopg.connect(os.environ['U_OLTP'], autocommit=True, prepare_threshold=None)
own = [connect() for _ in range(32)]      # These take the backends that are not shared.
try:
    for count in 80, 160, 180, 400:
        sessions = [connect() for _ in range(2 * min(os.cpu_count(), 64))]      # Two for each of the gateway's threads.
        for n, c in enumerate(sessions):
            c.execute("SELECT count(set_config(%s || i, %s, false)) FROM generate_series(1, %s) i", [sys.argv[1], str(n), count])
        for c in sessions: c.execute("SELECT 1")
        for c in sessions: c.close()
except psycopg.Error as e: print(f"with {count} settings:", str(e).splitlines()[0])
PY
}
before=$(term); try e.v; sleep 3
[ "$(term)" = "$before" ] || exit 2
echo "settings named e.v1, e.v2, ...: still term $before"
try é.v; sleep 8; after=$(term)
echo "settings named é.v1, é.v2, ...: term $after"
grep -h "terminated by signal\|invalid pointer" "$DIR"/c/logs/primary-*.log && bad "a role without grants crashed the primary"
[ "$after" = "$before" ] || bad "there was a failover"
exit $FAILED
