#!/bin/bash
# Bug: W164
# State: mended
# Promised: a primary never answers a stale read, and nothing that a client has read is lost.
# A commit's record goes to the safekeepers and the query node before its backend has made it visible. While that backend is held up,
# an analyst reads the new row, and a later statement on the primary does not find it: an UPDATE of it changes nothing.
# Here the backend of a job that commits row by row is paused at random moments, as a busy scheduler does.
# Control: the same pauses, but the first read is on the primary too.
. "$(dirname "$0")/../lib.sh"
up --postgres "${V:-15}"
q "$OLTP" -c "CREATE TABLE booking (id serial PRIMARY KEY, checked bool DEFAULT false); INSERT INTO booking DEFAULT VALUES" || exit 2
"$PY" - "$OLTP" "$OLAP" <<'END'
import os, signal, subprocess, sys, time
import psycopg
oltp, olap = sys.argv[1:]
sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))
primary, other, analyst = (psycopg.connect(url, autocommit=True) for url in (oltp, oltp, olap))
writer = subprocess.Popen(["pgbench", "-n", "-c1", "-T300", "-f-", oltp], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
writer.stdin.write(b"DO $$ BEGIN FOR i IN 1..200 LOOP INSERT INTO booking DEFAULT VALUES; COMMIT; END LOOP; END $$;\n")
writer.stdin.close()
while not (pids := other.execute("SELECT pid FROM pg_stat_activity WHERE query LIKE 'DO %'").fetchall()):
    assert writer.poll() is None
    time.sleep(0.1)


def send(sig):
    for (pid,) in pids:
        os.kill(pid, sig)


def trial(first, seconds):
    tries, missed, end = 0, [], time.monotonic() + seconds
    while time.monotonic() < end and not missed:
        time.sleep(0.003)
        send(signal.SIGSTOP)
        # A paused backend may hold a lock that the others need.
        signal.signal(signal.SIGALRM, lambda *_: send(signal.SIGCONT))
        signal.setitimer(signal.ITIMER_REAL, 0.5)
        other.execute("SELECT 1")  # Any client's reply sends the log on.
        (newest,) = first.execute("SELECT max(id) FROM booking").fetchone()
        if primary.execute("UPDATE booking SET checked = true WHERE id = %s", [newest]).rowcount == 0:
            missed.append(newest)
        signal.setitimer(signal.ITIMER_REAL, 0)
        send(signal.SIGCONT)
        tries += 1
    return tries, missed


control, found = trial(other, 30), trial(analyst, 80)
writer.terminate()
print("first read on the primary: %d tries, not found afterwards: %s" % control)
print("first read by an analyst: %d tries, not found afterwards: %s" % found)
sys.exit(2 if control[1] else 1 if found[1] else 0)
END
