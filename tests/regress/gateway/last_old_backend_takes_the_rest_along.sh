#!/bin/bash
# Bug: B9
# State: open
. "$(dirname "$0")/../lib.sh"
# What is left of B9. Sessions that could not log in again are served only while a backend is left from before. If the session that is
# terminated is in the last of those, the others are refused at their next statement.
up --own-backends 0 --pool-size 1 --query-nodes 0; role
DIRECT=$(st "[x['url'] for x in n.values() if x['state']=='leading'][0]")
U_OLTP=$U_OLTP DIRECT=$DIRECT timeout 100 "$PY" - <<'PY'
import os, sys, time, psycopg
admin = psycopg.connect(os.environ['DIRECT'], autocommit=True)
job, shop = (psycopg.connect(os.environ['U_OLTP'], autocommit=True) for _ in range(2))
while admin.execute("SELECT count(*) FROM pg_stat_get_backend_idset() it WHERE pg_stat_get_backend_userid(it) = 'u'::regrole").fetchone()[0] > 1: time.sleep(0.5)
admin.execute("ALTER ROLE u PASSWORD 'a new one'")
job.execute("BEGIN")
admin.execute("SELECT pg_terminate_backend(%s, 10000)", [job.info.backend_pid])
try: shop.execute("SELECT 1")
except psycopg.OperationalError as error: print(error); sys.exit(3)
PY
case $? in 0) ;; 3) bad "ending the job has ended another session";; *) exit 2;; esac
exit $FAILED
