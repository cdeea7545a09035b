#!/bin/bash
# Bug: C53
# State: mended
# CI: no
# Promised: what a role without grants does costs only it (P49), and each role runs four queries at a time in the row store (P120).
# Happens: there are five turns in all. Five idle cursors of two roles without grants hold them, and no other role's query that needs the row store
# is answered, not even a superuser's. The holders can lift their own tidemark.fallback_timeout, so that lasts for as long as they like.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE ROLE u LOGIN PASSWORD 'p'; CREATE ROLE v LOGIN PASSWORD 'p'" || exit 2
python3 - "$OLAP" <<'PY'
import sys
from wire import Client, query
held = []
def hold(role):
    held.append(Client(f"postgresql://{role}:p@" + sys.argv[1].split("@")[1], timeout=20))
    return held[-1].ask(query("SET tidemark.fallback_timeout = 0; BEGIN; DECLARE c CURSOR FOR SELECT to_tsvector('a'), repeat('x', 1000), generate_series(1, 100000); FETCH c"))
is_answered = lambda: "C:SELECT 1" in Client(sys.argv[1], timeout=30).ask(query("SELECT to_tsvector('a')"))
for _ in range(4): hold("u")
if not is_answered(): print("control fails"); sys.exit(2)
hold("v")
sys.exit(0 if is_answered() else 7)
PY
case $? in 0) ;; 7) bad "the superuser's query got no answer in 30 s, beside five idle cursors" ;; *) exit 2 ;; esac
exit $FAILED
