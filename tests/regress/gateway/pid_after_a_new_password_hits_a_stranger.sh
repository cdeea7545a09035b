#!/bin/bash
# Bug: B9
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# As stale_pid_hits_a_stranger.sh, but the role's password has been changed since its sessions logged in.
# The views then showed the backends' own ids, so that the user could be thrown out, and a signal went to whoever was there.
up --own-backends 0 --pool-size 1 --query-nodes 0; role
DIRECT=$(st "[x['url'] for x in n.values() if x['state']=='leading'][0]")
U_OLTP=$U_OLTP DIRECT=$DIRECT timeout 100 "$PY" - <<'PY'
import os, sys, psycopg
admin = psycopg.connect(os.environ['DIRECT'], autocommit=True)
job, shop = (psycopg.connect(os.environ['U_OLTP'], autocommit=True, application_name=name) for name in ('job', 'shop'))
admin.execute("ALTER ROLE u PASSWORD 'a new one'")
job.execute("BEGIN")
pid, = admin.execute("SELECT pid FROM pg_stat_activity WHERE application_name = 'job' AND xact_start IS NOT NULL").fetchone()
job.execute("COMMIT"); shop.execute("BEGIN")
admin.execute("SELECT pg_terminate_backend(%s, 10000)", [pid])
try: shop.execute("COMMIT")
except psycopg.OperationalError: sys.exit(3)
PY
case $? in 0) ;; 3) bad "the job's pid named another session";; *) exit 2;; esac
exit $FAILED
