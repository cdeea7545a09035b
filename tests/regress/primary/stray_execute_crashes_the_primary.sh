#!/bin/bash
# Bug: C47
# State: mended
# Promised: what a role without grants does costs only it (P49, P64).
# Happens: misplaced messages cost everybody a failover. PG=18 is the other version.
. "$(dirname "$0")/../lib.sh"
up --postgres "${PG:-15}"; role
python3 - "$OLTP" "$U_OLTP" <<'PY'
import sys, time
from wire import *
def is_harmed(last):
    bystander = Client(sys.argv[1], timeout=20); bystander.ask(query("BEGIN; SELECT 1"))
    for words in 1, 2, 3, 5, 10, 50, 300:
        own = Client(sys.argv[2], timeout=20)
        own.ask(query("BEGIN")); own.ask(query("MOVE ALL missing"))
        got = own.ask(parse("ROLLBACK TO s --" + " word" * words, "a", [23, 23]) + last + SYNC); time.sleep(0.5)
        if "D:1" not in (other := bystander.ask(query("SELECT 1"))):
            print(f"BAD: expected an error for the role alone. With {words} words it got {got}, and a bystander {other}"); return True
sys.exit(2 if is_harmed(b"") else 1 if is_harmed(execute()) else 0)
PY
FAILED=$?
grep -h 'terminated by signal' "$DIR"/c/logs/primary*.log
exit $FAILED
