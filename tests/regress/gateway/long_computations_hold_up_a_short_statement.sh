#!/bin/bash
# Bug: B882
# State: open
# Promised: those who compute keep no short statement out. But each that is ahead in the queue holds it up for 2 s, so 40 do for 80.
# The control is the same statement on a direct connection.
. "$(dirname "$0")/../lib.sh"
up --own-backends 0 --pool-size 1 --query-nodes 0
q "$OLTP" -c "CREATE TABLE done ()" || exit 2
PYTHONPATH=$HERE/lib python3 - "$OLTP" "$(st "[x['url'] for x in n.values() if x['state'] == 'leading'][0]")" <<'PYTHON'
import sys, time
from plain import *
passer, direct, *crowd = [Client(sys.argv[1], 300), Client(sys.argv[2])] + [Client(sys.argv[1]) for _ in range(8)]
COMPUTE = "DO $$ BEGIN WHILE NOT EXISTS (TABLE done) LOOP END LOOP; END $$"
for it in crowd: it.send(query(COMPUTE))
while int(direct.rows("SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'DO%'")[0][0]) < 2: time.sleep(0.01)
def seconds(client: Client) -> float:
    began = time.monotonic(); client.rows("SELECT 1"); return time.monotonic() - began
waited, control = seconds(passer), seconds(direct)
direct.rows("INSERT INTO done DEFAULT VALUES")
print(f"SELECT 1 took {waited:.1f} s through the gateway, and {control:.1f} s directly")
sys.exit(10 if waited > 3 else 0)
PYTHON
case $? in 0) ;; 10) bad "a short statement waited for eight long ones" ;; *) exit 2 ;; esac
exit $FAILED
