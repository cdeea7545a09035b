#!/bin/bash
# Bug: B59
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# B59. `reset-password` gives the same password a new salt, which the superuser's pooled sessions take for a new password.
# They end once their backends from before have gone. The control loses the same backends, with no reset.
up --own-backends 0 --query-nodes 0
for reset in no yes; do
OLTP=$OLTP timeout 70 "$PY" - $reset "$BIN" "$DIR/c" <<'PY'
import os, subprocess, sys, psycopg
_, reset, binary, folder = sys.argv
session = psycopg.connect(os.environ['OLTP'], autocommit=True)
session.execute("SELECT 1")
if reset == 'yes': subprocess.run([binary, 'reset-password', '--dir', folder], check=True)
subprocess.run([binary, 'handover', '--dir', folder], check=True)
try: session.execute("SELECT 1")
except psycopg.Error as error: print(error); sys.exit(3 if error.sqlstate == '28000' else 2)
PY
case $reset$? in no0 | yes0) ;; yes3) bad "a reset to the same password has ended a session";; *) exit 2;; esac
done
exit $FAILED
