#!/bin/bash
# Bug: W164
# State: mended
# W164 rest. Promised: a primary never answers a stale read. The backend of a COMMIT PREPARED is paused at random moments, as a busy
# scheduler does. An analyst reads its row, and a later statement on the primary does not find it. Subtransactions make the commit longer.
# Control: the primary has the row once that backend has gone on.
. "$(dirname "$0")/../lib.sh"
up --postgres "${V:-15}" --set max_prepared_transactions=2
q "$OLTP" -c "CREATE TABLE booking (id int PRIMARY KEY); CREATE TABLE filler (n int)" || exit 2
"$PY" - "$OLTP" "$OLAP" <<'END'
import itertools, os, random, signal, sys, time
import psycopg
oltp, olap = sys.argv[1:]
sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))
writer, primary, other, analyst = (psycopg.connect(url, autocommit=True) for url in (oltp, oltp, oltp, olap))
pid, end = writer.info.backend_pid, time.monotonic() + 20
signal.signal(signal.SIGALRM, lambda *_: os.kill(pid, signal.SIGCONT))
for n in itertools.takewhile(lambda _: time.monotonic() < end, itertools.count()):
    writer.execute(f"""BEGIN; INSERT INTO booking VALUES ({n});
        DO 'BEGIN FOR i IN 1..2000 LOOP BEGIN INSERT INTO filler VALUES (i); EXCEPTION WHEN OTHERS THEN END; END LOOP; END';
        PREPARE TRANSACTION 'p'""")
    writer.pgconn.send_query(b"COMMIT PREPARED 'p'")
    moment = time.monotonic() + random.uniform(0, 0.0005)
    while time.monotonic() < moment:
        pass
    os.kill(pid, signal.SIGSTOP)
    # The others may have to wait for it.
    signal.setitimer(signal.ITIMER_REAL, 0.3)
    other.execute("SELECT 1")  # Any client's reply sends the log on.
    seen, found = (it.execute(f"SELECT FROM booking WHERE id = {n}").rowcount for it in (analyst, primary))
    signal.setitimer(signal.ITIMER_REAL, 0)
    os.kill(pid, signal.SIGCONT)
    while writer.pgconn.get_result():
        pass
    assert primary.execute(f"SELECT FROM booking WHERE id = {n}").rowcount == 1
    if seen > found:
        sys.exit(f"BAD: in try {n}, an analyst has read a row that the primary then lacks")
END
