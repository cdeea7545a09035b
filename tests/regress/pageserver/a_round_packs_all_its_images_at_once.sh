#!/bin/bash
# State: mended
# Promised: background work leaves cores to steps and page reads. What happened: unless a gateway had claimed the machine's cores, which
# none does on a pageserver's own, a round packed all its images at once, on dozens of threads of the usual priority, and `latest` waited.
. "$(dirname "$0")/../lib.sh"
up --safekeepers 1 --retention 20s --pageserver-memory 8GB --query-memory 1GB --primary-cache 256MB
tm node stop pageserver-2 >/dev/null 2>&1 || exit 2
q "$OLTP" -c "CREATE TABLE probe AS SELECT 0 AS n" \
    -c "CREATE TABLE t AS SELECT md5(n::text) || repeat('x', 100) || md5((-n)::text) COLLATE \"C\" AS k FROM generate_series(1, 300000) n" || exit 2
tm checkpoint --compact >/dev/null 2>&1; tm store-faults --latency 2s..5s >/dev/null || exit 2
PID=$(st "n['pageserver-1']['pids'][0]")
for a in {1..4}; do for b in {1..4}; do q "$OLTP" -c "CREATE INDEX i$a$b ON t (k)"; done & done; wait
# Two cores of its own, as on a small machine.
taskset -apc "$(python3 -c "import os; print(*sorted(os.sched_getaffinity(0))[:2], sep=',')")" "$PID" >/dev/null
"$PY" - "$OLTP" "$OLAP" "$PID" <<'P'
import glob, sys, time, psycopg
oltp, olap = (psycopg.connect(it, autocommit=True) for it in sys.argv[1:3])
olap.execute("SET tidemark.max_wait = '60s'")
def running():
    states = []
    for task in glob.glob(f"/proc/{sys.argv[3]}/task/*/stat"):
        try: states.append(open(task).read().rsplit(") ", 1)[1][0])
        except OSError: pass
    return states.count("R")
waits, threads, end = [], 0, time.time() + 45
while time.time() < end:
    oltp.execute("UPDATE probe SET n = n + 1"); began = time.time()
    olap.execute("SELECT n FROM probe").fetchall(); waits.append((time.time() - began) * 1000)
    threads = max(threads, running()); time.sleep(0.05)
waits.sort()
print(f"at most {threads} threads ran at once; ms to a fresh answer: median {waits[len(waits) // 2]:.0f}, "
      f"p99 {waits[len(waits) * 99 // 100]:.0f}, worst {waits[-1]:.0f}")
sys.exit(threads > 16)
P
[ $? = 0 ] || bad "background work took dozens of threads"
exit $FAILED
