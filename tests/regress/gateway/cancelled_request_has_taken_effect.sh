#!/bin/bash
# Bug: W154
# State: mended
# A statement that is cancelled while it waits in the queue either fails and has done nothing, or succeeds.
# With a request behind it, it runs to its end and then fails with 57014, though no rollback undoes what it did:
# the database is destroyed, the lock is held, the setting is stored. Control: no request is behind it.
. "$(dirname "$0")/../lib.sh"
up --own-backends 0 --query-nodes 0
q "$OLTP" -c "CREATE DATABASE d0" -c "CREATE DATABASE d1" || exit 2
python3 - "$OLTP" "$BIN" "$DIR/c" <<'END'
import subprocess, sys, time
from wire import Client, query
url, program, folder = sys.argv[1:]
def cases(n): return [
    (f"DROP DATABASE d{n}", f"SELECT NOT EXISTS (SELECT FROM pg_database WHERE datname = 'd{n}' AND datconnlimit = -1)"),
    (f"SELECT pg_advisory_lock({n})", f"SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND classid = 0 AND objid = {n})"),
    (f"ALTER SYSTEM SET {'maintenance_' * n}work_mem = '7{n}MB'", f"SELECT EXISTS (SELECT FROM pg_file_settings WHERE setting = '7{n}MB')"),
    ("PREPARE p AS SELECT 1", "SELECT EXISTS (SELECT FROM pg_prepared_statements)")]
trials = [(Client(url, timeout=60), behind, *case) for behind in (0, 1) for case in cases(behind)]
# A handover queues new transactions while it waits for an old one.
old, probe = Client(url, timeout=60), Client(url, timeout=60)
old.ask(query("BEGIN; SELECT 1")); probe.socket.settimeout(0.5)
handover = subprocess.Popen([program, "handover", "--dir", folder], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
while "HANGS" not in probe.ask(query("BEGIN; SELECT 1")):
    if handover.poll() is not None: sys.exit(2)
    # It may begin late, and waits only for a transaction of under 3 s.
    old.socket.settimeout(60); old.ask(query("COMMIT"))
    old, probe = probe, old; probe.socket.settimeout(0.5)
for client, behind, sql, _ in trials: client.send(query(sql) + query("SELECT 1") * behind)
time.sleep(0.3)
for client, *_ in trials: client.cancel()
handover.wait()
failed = 0
for client, behind, sql, has_effect in trials:
    is_cancelled = "E:57014" in client.until()
    client.until("Z", behind)
    is_done = "D:t" in client.ask(query(has_effect))
    if not behind and (is_done or not is_cancelled): print(f"the control failed: {sql}"); sys.exit(2)
    if is_cancelled and is_done: print(f"BAD: {sql} failed with 57014, and has taken effect"); failed = 1
sys.exit(failed)
END
