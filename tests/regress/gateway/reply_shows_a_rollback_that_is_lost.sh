#!/bin/bash
# Bug: W420
# State: mended
# Cases: PG=15, PG=18
# Promised: nothing that a client has read is lost, and prepared transactions hold across failovers.
# What happens: a prepared transaction has deleted row 1 and inserted row 2. Its ROLLBACK PREPARED has reached no safekeeper. Clients are told at once that row 1 is
# there and theirs to lock, and that key 2 is free, which can only be so once it is rolled back. After the failover it is prepared again, and commits.
# The control: CONTROL=1 sends COMMIT PREPARED instead, and the same statements wait. Needs nft.
. "$(dirname "$0")/../lib.sh"
up --postgres "${PG:-15}" --query-nodes 0 --lease 6s --set max_prepared_transactions=2 --set enable_seqscan=off --set enable_bitmapscan=off --set autovacuum=off
q "$OLTP" -c "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)" -c "BEGIN; DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (2); PREPARE TRANSACTION 'p'" || exit 2
PYTHONPATH=$HERE:$HERE/lib python3 - "$BIN" "$DIR/c" "$OLTP" <<'PYTHON'
import os, sys, time
from starving import Valve, status
from wire import Client, query
program, folder, url = sys.argv[1:]
valve = Valve(status(program, folder))
ender, locker, inserter = (Client(url, timeout=1) for _ in range(3))
for it in (locker, inserter): it.ask(query("BEGIN")); it.ask(query("SELECT FROM t WHERE id = 0"))
ender.ask(query("CHECKPOINT"))
valve.shut()
if ender.ask(query("COMMIT PREPARED 'p'" if "CONTROL" in os.environ else "ROLLBACK PREPARED 'p'")) != ["HANGS"]: sys.exit(2)
told = [locker.ask(query("SELECT id FROM t WHERE id = 1 FOR UPDATE NOWAIT")), inserter.ask(query("INSERT INTO t VALUES (2)"))]
valve.kill_leader()
time.sleep(1); valve.admit_others()
after = Client(url, timeout=60)
prepared = after.ask(query("SELECT gid FROM pg_prepared_xacts"))
if "D:p" not in prepared: print(prepared); sys.exit(2)
after.ask(query("COMMIT PREPARED 'p'"))
print("before the failover:", told, "\nafter it, and COMMIT PREPARED:", after.ask(query("TABLE t")))
if told != [["HANGS"]] * 2: print("BAD: clients were shown the end of a prepared transaction that the failover took back"); sys.exit(1)
PYTHON
