#!/bin/bash
# Bug: B182
# State: mended
# CI: no
# Promised: forward cursors work, and the row store runs under the session's settings. statement_timeout is for each FETCH.
# The row store runs a cursor as one statement, so the timeout also counts the client's pauses between them.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2086
up ${UP:-}
q "$OLTP" <<'S' || exit 2
CREATE FUNCTION pl(x int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN x; END';
CREATE TABLE t AS SELECT generate_series(1, 50000) a;
S
OLTP=$OLTP OLAP=$OLAP BIN=$BIN C=$DIR/c timeout 150 "$PY" - <<'P'
import os, sys, time
from wire import Client, query
E = os.environ
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
def opened(at, timeout):
    c = Client(E[at], timeout=60)
    got = c.ask(query(f"BEGIN; SET statement_timeout = '{timeout}'; DECLARE k CURSOR FOR SELECT pl(a), repeat('x', 1000) FROM t; FETCH k"))
    assert got[-2:] == ["C:FETCH 1", "Z:T"], got
    return c
clients = opened("OLTP", "10s"), opened("OLAP", "0"), opened("OLAP", "10s")
time.sleep(11)
want, control, got = (c.ask(query("MOVE ALL IN k")) for c in clients)
assert want == control == ["C:MOVE 49999", "Z:T"], (want, control)
print(f"expected {want}, got {got}")
sys.exit(0 if got == want else 1)
P
case $? in 0) ;; 1) bad "a statement timed out for the time before it began" ;; *) exit 2 ;; esac
exit $FAILED
