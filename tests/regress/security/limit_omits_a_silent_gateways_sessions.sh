#!/bin/bash
# Bug: U5
# State: open
# U5. A role has more pooled sessions than its limit. While their gateway is paused, it can log in again at the primary.
. "$(dirname "$0")/../lib.sh"
up --own-backends 0 --pool-size 1 --query-nodes 0; role
PRIMARY=$(st "next(x['url'] for x in n.values() if x['state'] == 'leading')"); GATEWAY=$(st "n['gateway-1']['pids'][0]")
DIRECT=postgresql://u:p@${PRIMARY#*@}
PRIMARY=$PRIMARY DIRECT=$DIRECT U_OLTP=$U_OLTP GATEWAY=$GATEWAY timeout 90 python3 - <<'P'
import signal
import os, subprocess, sys, time
from wire import Client, query
E = os.environ
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
admin, sessions = Client(E["PRIMARY"], timeout=60), [Client(E["U_OLTP"], timeout=60) for _ in range(30)]
while "D:t" not in admin.ask(query("SELECT count(*) < 20 FROM pg_stat_get_backend_idset() it WHERE pg_stat_get_backend_userid(it) = 'u'::regrole")): time.sleep(0.2)
admin.ask(query("ALTER ROLE u CONNECTION LIMIT 25"))
def gets_in():
    try: return bool(Client(E["DIRECT"], timeout=60))
    except ConnectionError: return False
assert not gets_in()
os.kill(int(E["GATEWAY"]), signal.SIGSTOP)
sys.exit(gets_in())
P
