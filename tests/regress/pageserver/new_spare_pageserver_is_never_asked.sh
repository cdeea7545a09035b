#!/bin/bash
# Bug: B752
# State: mended
# Promised (docs/deploying.md): a spare replaces a node of its role that stays away.
# What happened: a spare pageserver that was added to a running deployment took the shard, and "status" called it serving. No node
# asked it until it was restarted, so nothing could be read.
# The control: all of this works before the first pageserver is lost.
. "$(dirname "$0")/../lib.sh"
BIN=$BIN DIR=$DIR PYTHONPATH=$HERE/lib "$PY" - <<'PYTHON'
from deployment import *
LAYOUT = {2: "gateway-1 store-1 query-1", 3: "safekeeper-1", 4: "pageserver-1", 5: "primary-1", 6: "primary-2"}
found(LAYOUT); oltp, olap = status()["oltp_url"], status()["olap_url"]
sql(oltp, "CREATE TABLE t (n int)")
def works(n):
    ask(oltp, f"SET statement_timeout = '10s'; INSERT INTO t VALUES ({n})")
    return ask(olap, "SET statement_timeout = '10s'; SELECT max(n) FROM t") == [(n,)]
install(LAYOUT, {7: "pageserver-101"})
expect("both endpoints serve beside a ready spare", 120, lambda: spares() == {"pageserver-101": "ready"} and works(1))
lose(4)
expect("the spare has taken the shard", 120, lambda: state("pageserver-101") == "up")
wait(90, lambda: works(2)) or end(1, "BAD: the running nodes do not ask the spare")
lose(5 if state("primary-1") == "leading" else 6)
wait(120, lambda: works(3)) or end(1, "BAD: the waiting primary is not elected beside the spare")
end(0)
PYTHON
