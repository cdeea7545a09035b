#!/bin/bash
# Bug: B777
# State: open
# Promised: the rules go "by the client's own address, as do pg_stat_activity and the logs" (docs/security.md).
# What happens: a wrong password at the analysts' address is logged as coming from the gateway, and no log names the client. So whoever guesses
# passwords cannot be found, and a tool that bans by the log bans the gateway. The control: the same login at the query node's own port.
. "$(dirname "$0")/../lib.sh"
up; role
guess() { PYTHONPATH=$PYTHONPATH:$(dirname "$0") python3 - "postgresql://u:wrong@${1#*@}" "$2" <<'PY' || exit 2
import sys
from from_address import log_in
try: log_in(*sys.argv[1:])
except ConnectionError as refusal: sys.exit("28P01" not in str(refusal))
sys.exit(1)
PY
    for _ in {1..20}; do grep -qrF "$2" "$DIR/c/logs" && return; sleep 0.2; done; return 1; }
guess "$OLAP" 127.0.5.5 || exit 2
echo "control: $(grep -hrF 127.0.5.5 "$DIR/c/logs" | cut -d' ' -f3-)"
guess "$(st "s['analysts_url']")" 127.0.6.6 || bad "no log names 127.0.6.6: $(grep -hr 'authentication failed' "$DIR/c/logs" | tail -n 1 | cut -d' ' -f3-)"
exit $FAILED
