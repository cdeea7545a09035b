#!/bin/bash
# Bug: B9
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# "A cancel stops its own statement, and no other." As listed_pid_hits_a_stranger.sh, but the operator's role reads pg_stat_activity once more
# before it signals, as a monitor does. The pid is then taken to be fresh, and the session that has moved into the job's backend is ended.
up --own-backends 0 --pool-size 1 --query-nodes 0
DIRECT=$(st "[x['url'] for x in n.values() if x['state']=='leading'][0]")
OLTP=$OLTP DIRECT=$DIRECT timeout 100 "$PY" - <<'PY'
import os, sys, psycopg
admin = psycopg.connect(os.environ['DIRECT'], autocommit=True)
def state(c, sql):
    try: c.execute(sql); return 'goes on'
    except psycopg.OperationalError: return 'is ended'
def run(url):
    job, shop = (psycopg.connect(url, autocommit=True, application_name=name) for name in ('job', 'shop'))
    job.execute("BEGIN")
    pid, = admin.execute("SELECT pid FROM pg_stat_activity WHERE application_name = 'job' AND xact_start IS NOT NULL").fetchone()
    job.execute("COMMIT"); shop.execute("BEGIN")
    admin.execute("SELECT count(*) FROM pg_stat_activity")
    said, = admin.execute("SELECT pg_terminate_backend(%s, 10000)", [pid]).fetchone()
    answer = said, state(job, "SELECT 1"), state(shop, "COMMIT")
    job.close(); shop.close()
    return answer
own, pooled = run(os.environ['DIRECT']), run(os.environ['OLTP'])
for how, answer in ("own backends", own), ("pooled", pooled):
    print("%s: terminating the job's pid returns %s, the job %s, another session %s" % (how, *answer))
sys.exit(2 if own != (True, 'is ended', 'goes on') else 0 if pooled[2] == 'goes on' and pooled[0] == (pooled[1] == 'is ended') else 3)
PY
case $? in 0) ;; 3) bad "the job's pid named another session";; *) exit 2;; esac
exit $FAILED
