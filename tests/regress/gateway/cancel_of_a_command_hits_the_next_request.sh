#!/bin/bash
# Bug: B224
# State: mended
# CI: no
# A cancel stops its own statement, and no other. A queued batch of the extended protocol that begins with any command, though a rollback would undo it, and has anything more, is committed.
# The write behind it gets the cancel. Control: the same statements in the other order.
. "$(dirname "$0")/../lib.sh"
up --query-nodes 0
for n in 0 1 2 3; do q "$OLTP" -c "CREATE TABLE t$n AS SELECT 1 AS n; CREATE TABLE log$n (n int)" || exit 2; done
PYTHONPATH=$PYTHONPATH:$HERE/lib python3 - "$OLTP" "$BIN" "$DIR/c" <<'END'
from queued import *
from wire import *
REQUESTS = [("control", run("INSERT INTO t0 VALUES (2)") + run("TRUNCATE t0") + SYNC), ("TRUNCATE; INSERT", run("TRUNCATE t1") + run("INSERT INTO t1 VALUES (2)") + SYNC),
    ("NOTIFY; DELETE", run("NOTIFY gone") + run("DELETE FROM t2") + SYNC), ("a lone TRUNCATE with a Flush", run("TRUNCATE t3") + FLUSH + SYNC)]
trials = [(Client(url, timeout=60), data + query(f"INSERT INTO log{n} VALUES (1)")) for n, (_, data) in enumerate(REQUESTS)]
cancel_queued(trials)
failed = 0
for (name, _), (client, _) in zip(REQUESTS, trials):
    own, behind = client.until(), client.until()
    if name == "control" and ("E:57014" not in own or "E:57014" in behind): print(own, behind); sys.exit(2)
    if "E:57014" in behind: print(f"BAD: {name} gets {own}, and the request behind it {behind}"); failed = 1
sys.exit(failed)
END
