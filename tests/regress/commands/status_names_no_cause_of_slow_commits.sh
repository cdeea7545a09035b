#!/bin/bash
# Bug: B322
# State: mended
# Promised: when commits halve or wait five times longer, the status names a cause. It said that all was well.
. "$(dirname "$0")/../lib.sh"
up --query-nodes 1 --own-backends 0 --pool-size 2
BIN=$BIN DIR=$DIR PYTHONPATH=$HERE/lib "$PY" - <<'PYTHON'
import re, urllib.request
from ailing import *
says = lambda pattern: expect(f"the status says: {pattern}", 60, lambda: re.search(pattern, problems()))
load = Load(status()["oltp_url"], writers=12, pause=0.02)
expect("there is a usual rate", 60, lambda: any(it.get("commit_rate") for it in nodes().values()))

# The one that is named is at the end of the chain, under the pid that its own session sees.
first, second = load.connect(), load.connect()
first.execute("CREATE TABLE other AS SELECT 1 n"), first.execute("BEGIN; UPDATE other SET n = 2")
pid = first.execute("SELECT pg_backend_pid()").fetchone()[0]
second.execute("BEGIN; UPDATE hot SET n = n")
waiter = threading.Thread(target=second.execute, args=["UPDATE other SET n = 3; COMMIT"])
waiter.start()
says(rf"Sessions wait .* for a lock, behind the idle session with pid {pid}\.")
metrics = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(nodes()[leader()]["metrics_url"]).read().decode()
re.search(r'tidemark_wait_level\{cause="locks"\} [123]', metrics) or end(1, "BAD: the metrics do not say so")
load.ask(f"SELECT pg_terminate_backend({pid})"), waiter.join()
load.goes_on("without that session", 60)

second.execute("BEGIN; UPDATE other SET n = 4; PREPARE TRANSACTION 'forgotten'")
[(transaction,)] = load.ask("SELECT transaction FROM pg_prepared_xacts")
second.execute("DO $$ BEGIN FOR n IN 1..1000 LOOP PERFORM txid_current(); COMMIT; END LOOP; END $$")
says(f"oldest snapshot, that of prepared transaction {transaction}\\.")
second.execute("ROLLBACK PREPARED 'forgotten'")
expect("the status forgets it", 60, lambda: "prepared" not in problems())

def crowd():
    with contextlib.suppress(psycopg.Error), load.connect() as session:
        while not is_named.is_set():
            session.execute("SELECT count(*) FROM generate_series(1, 100000)")
is_named = threading.Event()
for _ in range(200):
    threading.Thread(target=crowd, daemon=True).start()
says("Requests wait .* in the queue of gateway-1")
is_named.set()

with starved("safekeeper-1", "safekeeper-2", share=0.1):
    says("safekeeper-2 is slow: it waits .* for a core"), says("Commits wait .* for a majority of the safekeepers")
load.check(status()["olap_url"])
PYTHON
