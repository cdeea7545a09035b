#!/bin/bash
# Bug: B261
# State: mended
# CI: no
# A safekeeper ends by itself once the bucket has a restore's record. A process that is ending has lost its command line, so `restore` does not
# find it, but it holds its directory's lock until its last thread has gone. Right: the restore succeeds.
# `restore` is paused just after the record, and a thread is held for 2 s as it ends. Both stand for a busy machine. Control: HELD=0.
. "$(dirname "$0")/../lib.sh"
up --replicas 1 --primaries 1 --query-nodes 0
q "$OLTP" -c "CREATE TABLE t AS SELECT 42 AS n" && tm down --now 2>/dev/null && rm -r "$DIR"/c/nodes/safekeeper-[23] || exit 2
python3 - "$BIN" "$DIR/c" "${HELD:-2}" <<'END'
import ctypes, os, pathlib, signal, subprocess, sys, time
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
program, home, held = sys.argv[1], pathlib.Path(sys.argv[2]), float(sys.argv[3])
SEIZE, DETACH, AT_EXIT, ALL = 0x4206, 17, 0x40, 0x40000000
ptrace = lambda request, thread, data: ctypes.CDLL(None).ptrace(request, thread, None, ctypes.c_long(data))
restore = subprocess.Popen([program, "restore", "--dir", home])
record = home / "bucket/epochs/restores"
while not (record.exists() and b"safekeeper" in record.read_bytes()): assert restore.poll() is None
restore.send_signal(signal.SIGSTOP)
[process] = (it.parent for it in pathlib.Path("/proc").glob("[0-9]*/cmdline") if b"safekeeper-1.toml" in it.read_bytes())
thread = sorted(int(it.name) for it in (process / "task").iterdir() if it.name != process.name)[0]
assert ptrace(SEIZE, thread, AT_EXIT) == 0
os.waitpid(thread, ALL)
while (process / "cmdline").read_bytes(): time.sleep(0.01)
if held: restore.send_signal(signal.SIGCONT)
time.sleep(held); ptrace(DETACH, thread, 0)
while not held and len(os.listdir(process / "task")) > 1: time.sleep(0.01)
restore.send_signal(signal.SIGCONT)
sys.exit(10 if restore.wait() else 0)
END
case $? in 0) ;; 10) bad "the restore fails"; exit 1 ;; *) exit 2 ;; esac
up; [ "$(q "$OLTP" -c "TABLE t")" = 42 ] || bad "the row is lost"
exit $FAILED
