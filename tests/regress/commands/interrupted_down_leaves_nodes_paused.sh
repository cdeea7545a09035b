#!/bin/bash
# Bug: C50
# State: mended
# CI: no
# B137. After any stop, `up` resumes the cluster. `down` pauses the primaries' nodes (SIGSTOP) while their PostgreSQL quits, and has no
# handler for Ctrl-C. Interrupted there, it leaves them paused for good: nothing commits, and `up` takes them for running.
# Right: `up` brings the cluster back. Control: the interrupt comes just after the primaries have gone.
. "$(dirname "$0")/../lib.sh"
# Interrupts `down` as soon as both primaries are paused, or gone.
interrupt() { primaries=$(st "n['primary-1']['pids'][0], n['primary-2']['pids'][0]"); python3 - "$BIN" "$DIR/c" "$1" $primaries <<'PY'
import signal, subprocess, sys
binary, where, when, *pids = sys.argv[1:]
def state(pid):
    try: return open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()[0]
    except OSError: return "Z"
down = subprocess.Popen([binary, "down", "--dir", where], preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
while down.poll() is None and any(state(it) not in ("TZ" if when == "paused" else "Z") for it in pids): pass
down.send_signal(signal.SIGINT); down.wait()
PY
}
resumes() { timeout 100 "$BIN" up --detach --dir "$DIR/c" >/dev/null 2>"$DIR/said" && [ "$(q "$OLTP" -c "SELECT count(*) FROM t")" = 1 ]; }
up; q "$OLTP" -c "CREATE TABLE t AS SELECT 1" || exit 2
interrupt gone; sleep 1; resumes || exit 2
for _ in 1 2 3; do
    interrupt paused; sleep 1
    # shellcheck disable=SC2046
    resumes || { cat "$DIR/said"; bad "up does not resume the cluster; the primaries' states: $(echo $(ps -o stat= -p "$primaries"))"; break; }
done
exit $FAILED
