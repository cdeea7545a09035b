#!/bin/bash
# Bug: B225
# State: open
# B225. crates/olap/query/LIMITS.md: the row store gives the rows of "an INSERT other than of several VALUES".
# A parameter with no type is taken for text there, and not for its column's type. The controls give it a type, or need no row store.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2119
up
q "$OLTP" -c "CREATE FUNCTION pl(x int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN x; END'" || exit 2
python3 - "$OLTP" "$OLAP" <<'PY'
import sys
from wire import SYNC, Client, bind, execute, parse, query
DATE = 1082
def inserts(url, number, types):
    session = Client(url, timeout=60)
    seen = session.ask(query("CREATE TEMP TABLE t (n int, day date)"))
    seen += session.ask(parse(f"INSERT INTO t VALUES ({number}, $1)", types=types) + bind(values=["2024-01-01"]) + execute() + SYNC)
    seen += session.ask(query("TABLE t"))
    print(number, types, seen)
    return "D:1|2024-01-01" in seen
primary, analytic = sys.argv[1:]
if not (inserts(primary, "pl(1)", ()) and inserts(analytic, "1", ()) and inserts(analytic, "pl(1)", (DATE,))): sys.exit(2)
sys.exit(0 if inserts(analytic, "pl(1)", ()) else 7)
PY
case $? in 0) ;; 7) bad "an INSERT with an untyped parameter for a date is refused" ;; *) exit 2 ;; esac
exit $FAILED
