#!/bin/bash
# Bug: W718
# State: mended
# Promised (docs/stream.md): `tidemark up --set wal_level=logical`, "a running cluster restarts its primaries, one at a time". And (docs/runbook.md) "Interrupting any
# `tidemark` command, and running it again" is always safe. What happens: if the first run is refused for an unlogged table's rows, or is interrupted, every later run
# says "The cluster is up", exits with 0 and restarts nothing. The stream stays off, `status` says "All is well", and making a slot fails with the advice to run that
# very command. The control is a first run that nothing disturbs.
. "$(dirname "$0")/../lib.sh"
on() { tm up --detach --set wal_level=logical >/dev/null; }
fresh() { tm down --now >/dev/null 2>&1; rm -rf "$DIR/c"; up; }
# An error is a right answer too. Success must mean that the stream is on.
again() { on || { echo "$1: the command fails"; return; }
    local level; level=$(q "$OLTP" -c "SHOW wal_level") || exit 2
    if [ "$level" = logical ]; then echo "$1: the stream is on"; else
        bad "$1: the command exits with 0, but wal_level is $level. status: $(tm status | tail -n 1)"
        q "$OLTP" -c "SELECT pg_create_logical_replication_slot('s', 'pgoutput')"; fi; }

up; on || exit 2; again control; [ $FAILED = 0 ] || exit 2

fresh; q "$OLTP" -c "CREATE UNLOGGED TABLE cache AS SELECT 1 n" || exit 2
on; q "$OLTP" -c "TRUNCATE cache" || exit 2
again "after a refusal"

fresh
python3 - "$BIN" "$DIR/c" <<'PYTHON'
import signal, subprocess, sys
command = subprocess.Popen([sys.argv[1], "up", "--detach", "--set", "wal_level=logical", "--dir", sys.argv[2]], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True,
                           preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
for line in command.stderr:
    if line.startswith("Restarting"): command.send_signal(signal.SIGINT)
command.wait()
PYTHON
again "after Ctrl-C"
exit $FAILED
