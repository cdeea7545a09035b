#!/bin/bash
# Bug: W57
# State: mended
. "$(dirname "$0")/../lib.sh"
# W57. The analytic endpoint accepts BEGIN ISOLATION LEVEL SERIALIZABLE, and gives an answer that no serial order gives: PostgreSQL's
# own example of a report on a closed batch. Every transaction here is SERIALIZABLE. Right: the report is refused (a standby says
# 0A000), waits, or agrees with the final rows. The control is the same report on the transaction endpoint.
up
"$PY" - "$OLTP" "$OLAP" <<'PYTHON'
import sys, threading, traceback, psycopg
oltp, olap = sys.argv[1:]
def connect(url): return psycopg.connect(url, autocommit=True)
def trial(url, begin):
    admin, teller, reader, report = connect(oltp), connect(oltp), connect(url), []
    admin.execute("""DROP TABLE IF EXISTS control, receipt; CREATE TABLE control (batch int); INSERT INTO control VALUES (1);
                     CREATE TABLE receipt (batch int, amount int); INSERT INTO receipt VALUES (1, 10)""")
    teller.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO receipt SELECT batch, 90 FROM control")
    admin.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; UPDATE control SET batch = 2; COMMIT")
    def read():
        try:
            reader.execute(begin)
            row = reader.execute("SELECT (SELECT batch FROM control), sum(amount) FROM receipt WHERE batch = 1").fetchone()
            reader.execute("COMMIT"); report.append(row)
        except (psycopg.errors.FeatureNotSupported, psycopg.errors.SerializationFailure): report.append("refused")
    thread = threading.Thread(target=read); thread.start(); thread.join(8)
    try: teller.execute("COMMIT")
    except psycopg.errors.SerializationFailure: pass
    thread.join()
    final = admin.execute("SELECT sum(amount) FROM receipt WHERE batch = 1").fetchone()[0]
    wrong = report[0] != "refused" and report[0][0] == 2 and report[0][1] != final
    print(f"{'BAD: ' * wrong}{'analytic' if url == olap else 'transaction'} endpoint, {begin}: (open batch, total of batch 1) = {report[0]}, final total {final}")
    return wrong
try:
    begins = ["BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY", "BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY DEFERRABLE"]
    if any([trial(oltp, it) for it in begins]): sys.exit(2)
    sys.exit(any([trial(olap, it) for it in begins]))
except Exception: traceback.print_exc(); sys.exit(2)
PYTHON
exit $?
