#!/bin/bash
# Bug: W119
# State: mended
# Promised: a query gets PostgreSQL's answer or a clear error.
# Parameters become constants before the keys of grouping sets are told apart. So two keys whose parameters happen to be equal are taken for one.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2086
up ${UP:-}
q "$OLTP" <<'S' || exit 2
CREATE TABLE t AS SELECT '{"city": "Oslo", "land": "Norway"}'::jsonb j;
S
OLTP=$OLTP OLAP=$OLAP BIN=$BIN C=$DIR/c timeout 150 "$PY" - <<'P'
import os, sys
from wire import SYNC, Client, bind, execute, parse
E = os.environ
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
SQL = "SELECT j ->> $1, j ->> $2, grouping(j ->> $1, j ->> $2), count(*) FROM t GROUP BY ROLLUP (j ->> $1, j ->> $2)"
def both(*values):
    return [sorted(it for it in Client(E[at], timeout=30).ask(parse(SQL) + bind(values=values) + execute() + SYNC) if it[0] in "DE") for at in ("OLTP", "OLAP")]
want, got = both("land", "city")
assert len(want) == 3 and got in (want, ["E:0A000"]), (want, got)
want, got = both("land", "land")
print(f"expected {want}\ngot      {got}")
sys.exit(0 if got in (want, ["E:0A000"]) else 1)
P
case $? in 0) ;; 1) bad "the rollup has other rows than PostgreSQL's" ;; *) exit 2 ;; esac
exit $FAILED
