#!/bin/bash
# Bug: W140
# State: mended
# Promised: a query gets PostgreSQL's answer or a clear error.
# PostgreSQL cuts each name in search_path to 63 bytes, as it did in CREATE SCHEMA. The query node does not, and so reads the next schema's table.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2086
up ${UP:-}
q "$OLTP" <<'S' || exit 2
CREATE TABLE public.t AS SELECT 'public' a;
S
OLTP=$OLTP OLAP=$OLAP BIN=$BIN C=$DIR/c timeout 150 "$PY" - <<'P'
import os, sys
from wire import Client, query
E = os.environ
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
def both(schema):
    Client(E["OLTP"], timeout=30).ask(query(f"CREATE SCHEMA {schema}; CREATE TABLE {schema}.t AS SELECT 'tenant' a"))
    clients = (Client(E[at], timeout=30, search_path=f"{schema},public") for at in ("OLTP", "OLAP"))
    return [[it for it in c.ask(query("SELECT a FROM t")) if it[0] in "DE"] for c in clients]
assert both("t" * 63) == [["D:tenant"]] * 2
want, got = both("u" * 64)
assert want == ["D:tenant"]
print(f"expected {want}, got {got}")
sys.exit(0 if got in (want, ["E:0A000"]) else 1)
P
case $? in 0) ;; 1) bad "another schema's table was read" ;; *) exit 2 ;; esac
exit $FAILED
