#!/bin/bash
# Bug: S3
# State: mended
. "$(dirname "$0")/../lib.sh"
# docs/security.md, "Throwing a user out": change the password, terminate the role's backends, and its pooled
# sessions end at their next statement. But a session whose client does not read its result still counts as having
# a backend after that backend has gone. So the role's other sessions are given new backends, without a password,
# and go on reading and writing for as long as they like.
up --own-backends 0 --query-nodes 0
q "$OLTP" -c "CREATE TABLE secret AS SELECT 42 AS n; GRANT ALL ON secret TO PUBLIC" || exit 2
OLTP=$OLTP timeout 110 "$PY" - <<'PY'
import os, sys, time, psycopg
url = os.environ['OLTP']
admin = psycopg.connect(url, autocommit=True)
def trial(role, stalls):
    admin.execute(f"CREATE ROLE {role} LOGIN PASSWORD 'old'")
    mine = f"postgresql://{role}:old@" + url.split('@')[1]
    # The gateway deals connections to its threads in turn, so there are enough for each to have both kinds.
    count = min(os.cpu_count(), 64)
    idle = [psycopg.connect(mine, autocommit=True) for _ in range(count)]
    stalled = [psycopg.connect(mine, autocommit=True) for _ in range(count)]
    for c in stalled if stalls else []:
        c.pgconn.send_query(b"SELECT repeat('x', 100000) FROM generate_series(1, 1000)")   # and never reads
    time.sleep(3)
    admin.execute(f"ALTER ROLE {role} PASSWORD 'new'")
    left = lambda: admin.execute("SELECT count(pg_terminate_backend(pid, 5000)) FROM pg_stat_activity WHERE usename = %s", [role]).fetchone()[0]
    for _ in range(20):
        if left() == 0: break
    else: sys.exit(2)
    time.sleep(3)
    if left() != 0: sys.exit(2)
    served = 0
    for c in idle:
        try: served += c.execute("UPDATE secret SET n = n + 1").rowcount
        except psycopg.OperationalError: pass
    print(f"{'with' if stalls else 'without'} stalled sessions: password changed, no backend left; {served} of {count} idle sessions could still write")
    for c in idle + stalled: c.close()
    return served
if trial('control', False): sys.exit(2)
sys.exit(3 if trial('intruder', True) else 0)
PY
case $? in 0) ;; 3) bad "a role that was thrown out still writes";; *) exit 2;; esac
exit $FAILED
