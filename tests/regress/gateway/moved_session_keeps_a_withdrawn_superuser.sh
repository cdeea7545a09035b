#!/bin/bash
# Bug: S24
# State: mended
# Promised: logins and privileges are PostgreSQL's, and a session that moves "gains no right".
# A session logs in as an ordinary role. That is made a superuser for a while, as for a migration, and the session gets a new backend
# meanwhile. After NOSUPERUSER it can still SET SESSION AUTHORIZATION to any role. The control stays in its backend, and gets 42501.
. "$(dirname "$0")/../lib.sh"
up ${UP:-}; role
OLTP=$OLTP U_OLTP=$U_OLTP BIN=$BIN C=$DIR/c timeout 100 python3 - <<'P'
import os, subprocess, sys
from wire import *
E = os.environ
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
def alter(how): assert Client(E["OLTP"], timeout=80).ask(query(f"ALTER ROLE u {how}"))[0] == "C:ALTER ROLE"
def is_refused(hands_over):
    app = Client(E["U_OLTP"], timeout=30)
    alter("SUPERUSER")
    if hands_over: subprocess.run([E["BIN"], "handover", "--dir", E["C"]], capture_output=True, check=True)
    if "D:1" not in app.ask(query("SELECT 1")): return hands_over
    alter("NOSUPERUSER")
    answer = app.ask(query("SET SESSION AUTHORIZATION postgres; SELECT count(rolpassword) > 0 FROM pg_authid"))
    print(f"{'with' if hands_over else 'without'} a handover: {answer}", flush=True)
    return "D:t" not in answer
sys.exit(2 if not is_refused(False) else 0 if is_refused(True) else 1)
P
case $? in 0) ;; 1) bad "a session of an ordinary role became the superuser; expected 42501" ;; *) exit 2 ;; esac
exit $FAILED
