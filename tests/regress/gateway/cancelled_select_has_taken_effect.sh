#!/bin/bash
# Bug: W163
# State: mended
# A statement that is cancelled while it waits in the queue either fails and has done nothing, or succeeds (W154).
# With a request behind it, a SELECT still runs to its end, seconds after the cancel, and then fails with 57014: the sequence has been put back. Control: no request is behind it.
. "$(dirname "$0")/../lib.sh"
up --query-nodes 0
q "$OLTP" -c "CREATE SEQUENCE s0 START 1000; CREATE SEQUENCE s1 START 1000" || exit 2
PYTHONPATH=$PYTHONPATH:$HERE/lib python3 - "$OLTP" "$BIN" "$DIR/c" <<'END'
from queued import *
trials = [(Client(url, timeout=60), query(f"SELECT setval('s{behind}', 1)") + query("SELECT 1") * behind) for behind in (0, 1)]
cancel_queued(trials)
for behind, (client, _) in enumerate(trials):
    is_cancelled = "E:57014" in client.until()
    client.until("Z", behind)
    is_done = "D:2" in client.ask(query(f"SELECT nextval('s{behind}')"))
    if not behind and (is_done or not is_cancelled): sys.exit(2)
    if is_cancelled and is_done: print("BAD: setval failed with 57014, and the sequence has gone from 1000 to 2"); sys.exit(1)
END
