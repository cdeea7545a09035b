#!/bin/bash
# Bug: W156
# State: mended
# W156. A prepared CREATE TEMP TABLE AS reads its literals under the time zone of each run (P34).
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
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
is_wrong = got != right and "0A000" not in got
# Each is run twice, under two later zones. A session's first temporary table has PostgreSQL read all anew.
# Each run is PostgreSQL's, or is refused and leaves nothing. One whose literal has an offset must be answered.
def twice(url: str, statement: str, after: str) -> list[list[list[str]]]:
    session = Client(url, timeout=30)
    session.ask(query("SET TIME ZONE 'UTC'"))
    session.ask(parse(statement, "p") + SYNC)
    steps = [[query(f"SET TIME ZONE '{zone}'"), bind("p") + execute() + SYNC, query(after)] for zone in ["Asia/Tokyo", "America/Lima"]]
    return [[session.ask(it) for it in step] for step in steps]
def is_refused(run: list[list[str]]) -> bool:
    return "E:0A000" in run[1] and run[2][0].startswith("E:")
AT = "(timestamptz '2024-01-01')::text || ''"
for case in [(f"CREATE TEMP TABLE t AS SELECT {AT} AS at", "TABLE t; DROP TABLE t"), (f"SELECT {AT} AS at INTO TEMP t", "TABLE t; DISCARD TEMP"),
             (f"DECLARE c CURSOR WITH HOLD FOR SELECT {AT}", "FETCH c; CLOSE c"), (f"SELECT set_config('my.at', {AT}, false)", "SHOW my.at")]:
    right, got = (twice(url, *case) for url in sys.argv[1:])
    sure, answered = (twice(url, case[0].replace("2024-01-01", "2024-01-01 00:00+00"), case[1]) for url in sys.argv[1:])
    if answered != sure or any(run != due and not is_refused(run) for run, due in zip(got, right)):
        print(case[0], right, got, sure, answered, sep="\n")
        is_wrong = True
sys.exit(7 * is_wrong)
PY
case $? in 0) ;; 7) bad "the literal was read anew" ;; *) exit 2 ;; esac
exit $FAILED
