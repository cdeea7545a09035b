#!/bin/bash
# Bug: B241
# State: mended
# CI: no
# P58: a cancel stops its own statement, and no other. A queued statement that calls a volatile pg_ function which only reads is
# taken for one that no rollback undoes. It is committed, and the write behind it gets the cancel. Control: the same without that function.
. "$(dirname "$0")/../lib.sh"
up --query-nodes 0
for n in 0 1 2 3; do q "$OLTP" -c "CREATE TABLE t$n AS SELECT 1 AS n; CREATE TABLE log$n (n int)" || exit 2; done
PYTHONPATH=$PYTHONPATH:$(dirname "$0")/../lib python3 - "$OLTP" "$BIN" "$DIR/c" <<'END'
from queued import *
REQUESTS = ["DELETE FROM t0", "DELETE FROM t1 WHERE NOT pg_is_in_recovery()",
    "INSERT INTO t2 SELECT count(*) FROM pg_locks", "DELETE FROM t3 RETURNING pg_logical_emit_message(true, 'outbox', n::text)"]
trials = [(Client(url, timeout=60), query(text) + query(f"INSERT INTO log{n} VALUES (1)")) for n, text in enumerate(REQUESTS)]
cancel_queued(trials)
failed = 0
for text, (client, _) in zip(REQUESTS, trials):
    own, behind = client.until(), client.until()
    print(text, own, behind)
    if text == REQUESTS[0] and ("E:57014" not in own or "E:57014" in behind): sys.exit(2)
    if "E:57014" in behind: print("BAD: the request behind it got the cancel"); failed = 1
sys.exit(failed)
END
