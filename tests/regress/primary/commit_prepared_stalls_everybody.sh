#!/bin/bash
# Bug: B248
# State: open
# Promised: beside a large job, a bystander has each commit within 5 s (P42). Every request now waits for the whole of any COMMIT PREPARED,
# also while that removes files, long after its commit has become visible. Here one transaction has left many.
# To be quick this has 60,000 files and allows 1 s. With ROUNDS=40 the wait is 10 s. Control: END=COMMIT, which removes as many.
# Race: a fast disk removes them within that second.
. "$(dirname "$0")/../lib.sh"
up --query-nodes 0; role
q "$OLTP" -c "CREATE TABLE other (n int)" -c "CREATE SCHEMA u AUTHORIZATION u" -c "ALTER ROLE u SET tidemark.prepare_transactions = on" || exit 2
"$PY" - "$OLTP" "$U_OLTP" "${END:-PREPARED}" "${ROUNDS:-12}" <<'P'
import os, sys, threading, time, psycopg
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
bystander, job = (psycopg.connect(url, autocommit=True) for url in sys.argv[1:3])
each = lambda command: job.execute(f"DO $$ BEGIN FOR i IN 1..5000 LOOP EXECUTE format('{command}', i); END LOOP; END $$")
each("CREATE SEQUENCE s%s")
job.execute("BEGIN")
for _ in range(int(sys.argv[4])): each("ALTER SEQUENCE s%s RESTART")
if sys.argv[3] == "PREPARED": job.execute("PREPARE TRANSACTION 'p'")
ending = threading.Thread(target=job.execute, args=["COMMIT PREPARED 'p'" if sys.argv[3] == "PREPARED" else "COMMIT"])
began, longest = time.time(), 0; ending.start()
while ending.is_alive():
    sent = time.time(); bystander.execute("INSERT INTO other VALUES (1)"); longest = max(longest, time.time() - sent); time.sleep(0.01)
print(f"the commit took {time.time() - began:.1f} s, and the bystander's longest INSERT {longest:.2f} s")
sys.exit(longest > 1)
P
