#!/bin/bash
# Bug: B768
# State: mended
# Promised (docs/stream.md): `tidemark up --set wal_level=logical`, "a running cluster restarts its primaries, one at a time". What happens: as the guide and the
# server's own error give it, with no --detach, the command never returns. Ctrl-C, to get the prompt back, stops every node of a cluster that an earlier
# `up --detach` had started. The control is the same command with --detach. The script passes if the command that the server advises returns, or leaves the cluster running.
. "$(dirname "$0")/../lib.sh"
try() { tm down --now >/dev/null 2>&1; rm -rf "$DIR/c"; up
    local advice; advice=$(q "$OLTP" -c "SELECT pg_create_logical_replication_slot('s', 'pgoutput')" 2>&1 | grep -oP '"tidemark \Kup [^"]*') || exit 2
    python3 - "$BIN" $advice "$@" --dir "$DIR/c" <<'PYTHON'
import signal, subprocess, sys
command = subprocess.Popen(sys.argv[1:], stdout=subprocess.PIPE, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
command.stdout.readline()
try: command.wait(10)
except subprocess.TimeoutExpired: print("It has not returned 10 s after printing the URL: Ctrl-C."); command.send_signal(signal.SIGINT); command.wait()
PYTHON
    [ "$(q "$OLTP" -c "SHOW wal_level")" = logical ]; }
try --detach || exit 2
try || bad "the cluster is gone: $(tm status | grep OUTAGE)"
exit $FAILED
