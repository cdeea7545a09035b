#!/bin/bash
# Bug: B184
# State: mended
# CI: no
# Promised: a role's stored settings apply to its logins on the analytic endpoint, and one that cannot be honoured has its queries refused.
# idle_session_timeout is taken, and shown, and does nothing.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2086
up ${UP:-}
q "$OLTP" <<'S' || exit 2
CREATE ROLE u LOGIN PASSWORD 'p';
ALTER ROLE u SET idle_session_timeout = '1s';
S
OLTP=$OLTP OLAP=$OLAP BIN=$BIN C=$DIR/c timeout 150 "$PY" - <<'P'
import os, sys
from wire import Client, query
E = os.environ
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
primary, analyst = (Client("postgresql://u:p@" + E[it].split("@")[1], timeout=10) for it in ("OLTP", "OLAP"))
assert primary.until() == ["E:57P05", "CLOSED"]
if analyst.until()[-1] == "CLOSED": sys.exit(0)
print(got := analyst.ask(query("SELECT current_setting('idle_session_timeout')")))
sys.exit(0 if "E:0A000" in got else 1)
P
case $? in 0) ;; 1) bad "the session was still served after 10 s of idleness" ;; *) exit 2 ;; esac
exit $FAILED
