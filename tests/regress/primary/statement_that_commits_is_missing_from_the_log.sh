#!/bin/bash
# Bug: B247
# State: mended
# CI: no
# Promised: a session's line waits only "for the commits that it could show", and those of log_statement show none (K14).
# Race: the drop must commit within 0.15 s, so each session runs its statements once before.
# Two safekeepers pause. One session's line is held, another session drops a table under log_statement = ddl, and the leader is killed.
# The table stays dropped, and the log has neither the statement nor a notice. Control: LINE=none, in which the first session logs nothing.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/nodes.inc"
up --query-nodes 0 --set log_statement=ddl
q "$OLTP" -c "CREATE TABLE t (n int)" -c "CREATE TABLE payroll (n int)" || exit 2
leader=$(st "*[k for k, x in n.items() if x['state'] == 'leading']")
"$PY" - "$OLTP" "${LINE:-error}" "$(pids safekeeper-2 safekeeper-3)" "$(pids "$leader")" <<'P' || exit 2
import contextlib, os, signal, sys, time, psycopg
url, line, safekeepers, leader = sys.argv[1:]
def send(pids, number):
    for pid in pids.split():
        with contextlib.suppress(ProcessLookupError): os.kill(int(pid), number)
sessions = [psycopg.connect(url, autocommit=True) for _ in range(3)]
for session in sessions: session.execute("BEGIN; SELECT FROM t, payroll; DO 'BEGIN END'; DROP TABLE t; ROLLBACK; BEGIN")
send(safekeepers, signal.SIGSTOP)
for session, text in zip(sessions, ["INSERT INTO t VALUES (1); COMMIT", "SELECT 1 / 0" if line == "error" else "SELECT 1", "DO 'BEGIN RAISE LOG ''audit %'', 42; END'; " * bool(os.environ.get("AUDIT")) + "DROP TABLE payroll; COMMIT"]):
    session.pgconn.send_query(text.encode()); time.sleep(0.15)
send(leader, signal.SIGKILL); send(safekeepers, signal.SIGCONT)
os._exit(0)
P
[ "$(ask_within 60 "SELECT to_regclass('payroll') IS NULL")" = t ] || exit 2
grep -h "statement: .*payroll\|left out" "$DIR/c/logs/$leader.log"
[ -z "${AUDIT:-}" ] || grep -q "audit 42" "$DIR/c/logs/$leader.log" || bad "the table is dropped, and the log lacks that transaction's own line"
grep -q "statement: .*DROP TABLE payroll" "$DIR/c/logs/$leader.log" || bad "the table is dropped, and the log does not have the statement"
exit $FAILED
