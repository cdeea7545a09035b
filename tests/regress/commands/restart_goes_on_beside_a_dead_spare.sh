#!/bin/bash
# Bug: B754
# State: mended
# Promised (crates/tidemark/LIMITS.md): "restart refuses while a node is down", and (docs/deploying.md) it restarts one node at a time "with one handover".
# What happens: a spare has replaced a safekeeper, whose machine has since come back. Then the spare's machine is down. "deploy restart"
# leaves the spare out, and stops each of the two other voters in turn, so that there is no majority. It exits 0.
# The control: the same restart while the spare is up.
. "$(dirname "$0")/../lib.sh"
BIN=$BIN DIR=$DIR PYTHONPATH=$HERE/lib "$PY" - <<'PYTHON'
from deployment import *
found({2: "gateway-1 primary-1 store-1 pageserver-1", 3: "safekeeper-1", 4: "safekeeper-2 primary-2 query-1", 5: "safekeeper-3 pageserver-2"}, {6: "safekeeper-4"})
load = Load(status()["oltp_url"])
lose(3)
expect("the spare has replaced safekeeper-1", 90, lambda: state("safekeeper-4") == "up" and state("safekeeper-1") is None)
boot(3)
expect("the old one runs again", 30, lambda: state("safekeeper-1") not in (None, "down"))
term = lambda: max(it.get("term") or 0 for it in nodes().values())

def restart():
    began, before = now(), term()
    done = tm("deploy", "restart", must=False)
    say(f"exit {done.returncode}: {' '.join(done.stderr.split())}\n      the term went from {before} to {term()}, gaps in the commits: {load.gaps(began)}")
    say("errors:", [(round(at - BEGAN, 1), it) for at, it in load.errors if at > began][:12])
    return done

restart().returncode == 0 or end(2)
lose(6); time.sleep(3); show()
done = restart()
say(load.missing(load.url))
stopped = [it for it in ("safekeeper-2", "safekeeper-3") if f"Restarted {it}" in done.stderr]
end(1, f"BAD: it has stopped {stopped}, each while it was one of only two voters that ran") if stopped else end(0, "refused")
PYTHON
