#!/bin/bash
# Bug: C53
# State: open
# C53. Six roles hold all nine turns, each in a LIKE that PostgreSQL cannot interrupt. The query that is ended after 20 s keeps its turn,
# so no other role's query that needs the row store is answered (P49). The control leaves one turn free.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2119
up
for name in a b c d e f; do q "$OLTP" -c "CREATE ROLE $name LOGIN PASSWORD 'p'" || exit 2; done
python3 - "$OLAP" "$DIR" <<'PY'
import os, pathlib, sys, time
from wire import Client, query
url, directory = sys.argv[1:]
sessions, backends = [], set()
def is_in_its_call(process, role):
    try:
        if f" {role} postgres " not in (process / "cmdline").read_text() or not os.readlink(process / "cwd").startswith(directory): return False
        return int((process / "stat").read_text().split()[13]) >= os.sysconf("SC_CLK_TCK") // 5
    except OSError: return False
def hold_a_turn(role):
    sessions.append(Client(f"postgresql://{role}:p@" + url.split("@")[1], timeout=60))
    sessions[-1].ask(query("SET tidemark.fallback_timeout = 0"))
    sessions[-1].send(query("SELECT repeat('a', 2000000 + length(to_tsvector('a'))) LIKE '%' || repeat('a', 1000000) || 'b'"))
    end = time.time() + 60
    while not (new := {int(it.name) for it in pathlib.Path("/proc").glob("[0-9]*") if is_in_its_call(it, role)} - backends):
        if time.time() > end: sys.exit(2)
        time.sleep(0.05)
    backends.update(new)
    # Together they then take one core, and not nine.
    for pid in new: os.sched_setaffinity(pid, {max(os.sched_getaffinity(0))})
def is_answered(seconds):
    other = Client(url, timeout=60)
    other.socket.settimeout(seconds)
    seen = other.ask(query("SELECT to_tsvector('a')"))
    print(f"beside {len(backends)} calls: {seen}")
    return "C:SELECT 1" in seen
for role in "aaaabcde": hold_a_turn(role)
if not is_answered(60): sys.exit(2)
hold_a_turn("f")
sys.exit(0 if is_answered(28) else 7)
PY
case $? in 0) ;; 7) bad "the superuser's query got no answer in 28 s" ;; *) exit 2 ;; esac
exit $FAILED
