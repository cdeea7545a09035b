#!/bin/bash
# W156. A prepared CREATE TEMP TABLE AS reads its literals under the time zone of each run (P34).
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../sql/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
# shellcheck disable=SC2119
up
python3 - "$OLTP" "$OLAP" <<'PY'
import sys
from wire import SYNC, Client, bind, execute, parse, query
def stored(url: str, zone: str) -> str:
    session = Client(url, timeout=30)
    session.ask(query("SET TIME ZONE 'UTC'; CREATE TEMP TABLE first (n int)"))
    session.ask(parse("CREATE TEMP TABLE t AS SELECT timestamptz '2024-01-01' AS at", "p") + SYNC)
    session.ask(query(f"SET TIME ZONE '{zone}'"))
    return str([session.ask(bind("p") + execute() + SYNC), session.ask(query("SELECT at::text || '' FROM t"))])
assert stored(sys.argv[1], "UTC") == stored(sys.argv[2], "UTC")
right, got = (stored(url, "Asia/Tokyo") for url in sys.argv[1:])
print(right, got, sep="\n")
sys.exit(0 if got == right or "0A000" in got else 7)
PY
case $? in 0) ;; 7) bad "the literal was read anew" ;; *) exit 2 ;; esac
exit $FAILED
