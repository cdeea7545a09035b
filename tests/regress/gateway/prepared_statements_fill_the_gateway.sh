#!/bin/bash
# Bug: C15
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# "What a role without grants does costs it its statement or its session", and "every queue and cache has a bound". A pooled session may carry 1 MB
# of statements' text, but their parameters and result columns are not counted: up to 256 MB a session. The gateway keeps that for
# as long as the session idles, the backend is retired so the primary's rations see nothing, and the gateway has no limit. Each session adds as much.
up --own-backends 0 --query-nodes 0; role
GATEWAY=$(st "[x['pids'][0] for x in n.values() if x['role']=='gateway'][0]")
U_OLTP=$U_OLTP GATEWAY=$GATEWAY timeout 170 "$PY" - <<'PY'
import os, sys, time, psycopg
SESSIONS, LIMIT_MB = 12, 1024
def mb(): return next(int(l.split()[1]) for l in open(f"/proc/{os.environ['GATEWAY']}/status") if l.startswith('RssAnon')) // 1024
print(f"the gateway starts with {mb()} MB"); sessions = []
for n in range(SESSIONS):
    try:
        c = psycopg.connect(os.environ['U_OLTP'], autocommit=True, prepare_threshold=None); sessions.append(c)
        c.execute("BEGIN")
        for i in range(1000): c.pgconn.prepare(b's%d' % i, b"SELECT %d, %d" % (n, i), [23] * 65535)
        c.execute("COMMIT")
    except psycopg.Error as e: print("refused:", str(e).splitlines()[0])
    print(f"{n + 1} idle sessions: the gateway has {mb()} MB")
    if mb() > LIMIT_MB * 2: break
time.sleep(3)
sys.exit(3 if mb() > LIMIT_MB else 0)
PY
case $? in 0) ;; 3) bad "a role without grants has the gateway keep over 1 GB, and can add to it at will";; *) exit 2;; esac
exit $FAILED
