#!/bin/bash
# Bug: C53
# State: mended
# CI: no
# C53. Idle cursors of six roles hold every turn, and no other role's query that needs the row store is answered (P49).
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2119
up
for name in a b c d e f; do q "$OLTP" -c "CREATE ROLE $name LOGIN PASSWORD 'p'" || exit 2; done
python3 - "$OLAP" <<'PY'
import sys
from wire import Client, query
held = [Client(f"postgresql://{role}:p@" + sys.argv[1].split("@")[1], timeout=30) for role in "aaaabcdef"]
for session in held:
    assert "C:FETCH 1" in session.ask(query("SET tidemark.fallback_timeout = 0; BEGIN; DECLARE c CURSOR FOR SELECT to_tsvector('a'), repeat('x', 1000), generate_series(1, 30000); FETCH c"))
if "C:SELECT 1" not in Client(sys.argv[1], timeout=60).ask(query("SELECT to_tsvector('a')")): sys.exit(7)
ended = ["E:53000" in session.ask(query("MOVE ALL c")) for session in held]
print("ended:", ended)
sys.exit(0 if ended == [True] + [False] * 8 else 8)
PY
case $? in 0) ;; 7) bad "the superuser's query got no answer in 60 s" ;; 8) bad "other cursors than the greediest role's oldest were ended" ;; *) exit 2 ;; esac
exit $FAILED
