#!/bin/bash
# Bug: B163
# State: mended
# CI: no
# Promised: `analysts_url` serves as a query node does, and a cancel stops its statement.
# libpq 17 and later encrypt a cancel request if its session is encrypted, as it is by default. The analysts' port closes that connection
# without TLS's last word. So the driver raises "cancellation failed" for every cancel, though the query did stop.
. "$(dirname "$0")/../lib.sh"
up ${UP:-}
OLAP=$OLAP ANALYSTS=$(st "s['analysts_url']") timeout 100 "$PY" - <<'P'
import os, psycopg, sys, time
from concurrent.futures import ThreadPoolExecutor
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
def cancels(name):
    c = psycopg.connect(os.environ[name], autocommit=True, options="-c statement_timeout=30s")
    query = ThreadPoolExecutor().submit(c.execute, "SELECT count(*) FROM generate_series(1, 100000) a, generate_series(1, 1000000) b WHERE a + b = a % 7")
    time.sleep(0.5)
    try: c.cancel_safe(); said = "returns"
    except psycopg.Error as error: said = f"raises {error}"
    stopped = "user request" in str(query.exception())
    print(f"{name}: cancel_safe() {said}; the query was cancelled: {stopped}", flush=True)
    return said == "returns" and stopped
sys.exit(2 if not cancels("OLAP") else 0 if all([cancels("ANALYSTS") for _ in range(3)]) else 1)
P
case $? in 0) ;; 1) bad "a cancel at the analysts' port raised an error; expected none" ;; *) exit 2 ;; esac
exit $FAILED
