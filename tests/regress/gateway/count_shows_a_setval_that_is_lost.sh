#!/bin/bash
# Bug: W421
# State: mended
# Cases: PG=15, PG=18
# Promised: nothing that a client has read is lost. What happens: a sequence is behind its table, so each INSERT gets 23505. The commit of the setval that mends it has
# reached no safekeeper, and an INSERT is told at once that it worked. After the failover it gets 23505 again. The control: with CONTROL=1 it has RETURNING, and waits. Needs nft.
. "$(dirname "$0")/../lib.sh"
up --postgres "${PG:-15}" --query-nodes 0 --lease 6s --set autovacuum=off
q "$OLTP" -c "CREATE TABLE t (id serial PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 1000)" || exit 2
PYTHONPATH=$HERE:$HERE/lib python3 - "$BIN" "$DIR/c" "$OLTP" <<'PYTHON'
import os, sys, time
from starving import Valve, status
from wire import Client, query
program, folder, url = sys.argv[1:]
valve, INSERT = Valve(status(program, folder)), query("INSERT INTO t DEFAULT VALUES" + " RETURNING id" * ("CONTROL" in os.environ))
setter, inserter = (Client(url, timeout=1) for _ in range(2))
for it, sql in [(inserter, "BEGIN"), (inserter, "SELECT"), (setter, "CHECKPOINT")]: it.ask(query(sql))
valve.shut()
if setter.ask(query("SELECT setval('t_id_seq', 1000)")) != ["HANGS"]: sys.exit(2)
told = inserter.ask(INSERT)
valve.kill_leader()
time.sleep(1); valve.admit_others()
after = Client(url, timeout=60).ask(INSERT)
print("before the failover:", told, "\nafter it:", after)
if "E:23505" not in after: sys.exit(2)
if told != ["HANGS"]: print("BAD: a client was shown a setval that the failover took back"); sys.exit(1)
PYTHON
