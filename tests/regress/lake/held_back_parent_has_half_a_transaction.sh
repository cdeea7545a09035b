#!/bin/bash
# Bug: W121
# State: mended
# docs/iceberg.md: `tidemark.lsn` is a snapshot's position, and where a held-back table "could show half a transaction, the catalog answers 503".
# Partition `waiting` is slow to write, and meanwhile one transaction puts a row into it and one into `done`. A cut at P has only `done`.
# Then the waiting row is deleted, and `done` is slow in its turn. `waiting` catches up with no change to its files, so the publisher
# takes it to have been the same at P. The parent is served as of P, with one of the transaction's two rows.
# The control deletes that row before P. The file hold-transcoder stands in for a job of over 20 s; ROWS=9000 uses real loads instead, with no control.
. "$(dirname "$0")/../lib.sh"
run() { up --pageserver-memory 2GB; tm status --json >"$DIR/status.json"
PYTHONPATH=$HERE/lib/default-engines "$PY" - "$DIR" "$BIN" "$1" "${ROWS:-0}" <<'PYTHON'
from engines import *
from pyiceberg.exceptions import ServiceUnavailableError
import glob, subprocess, time
execute, catalog, is_control, rows = postgres.execute, pyiceberg(), sys.argv[3] == "control", int(sys.argv[4])
now = lambda: execute("SELECT pg_current_wal_lsn()::text").fetchone()[0]
def cut(): return subprocess.Popen([sys.argv[2], "checkpoint", "--dir", directory + "/c"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
def until(table, key, position):
    asked = cut()
    for _ in range(900):
        try: reached = catalog.load_table("public." + table).current_snapshot().summary[key]
        except ServiceUnavailableError: reached = None
        if reached and execute("SELECT %s::pg_lsn >= %s::pg_lsn", [reached, position]).fetchone()[0]: return asked.kill()
        time.sleep(0.2)
    asked.kill(); print(table, "has no", key, position); sys.exit(2)
def hold(table):
    oid = execute("SELECT %s::regclass::oid", [table]).fetchone()[0]
    for node in glob.glob(directory + "/c/nodes/pageserver-*") * (not rows):
        with open(node + "/hold-transcoder", "w") as it: it.write(str(oid))
def load(state): execute(f"INSERT INTO job SELECT '{state}', 0, (SELECT ('[' || repeat('(1.5,2.5),', 5000) || '(0,0)]')::path) FROM generate_series(0, {rows})")

execute("""CREATE TABLE job (state text, id int, track path) PARTITION BY LIST (state);
    CREATE TABLE done PARTITION OF job FOR VALUES IN ('done'); CREATE TABLE waiting PARTITION OF job FOR VALUES IN ('waiting')""")
cut().wait()
hold("waiting"); load("waiting"); until("waiting", "tidemark.held-back-from", now())
execute("INSERT INTO job VALUES ('done', 1), ('waiting', 2)")
if is_control: execute("DELETE FROM job WHERE id = 2")
until("done", "tidemark.lsn", now())
load("done"); execute("DELETE FROM job WHERE id = 2"); hold("done"); until("waiting", "tidemark.lsn", now())
try: parent = catalog.load_table("public.job")
except ServiceUnavailableError as error: print(f"{sys.argv[3]}: refused, {error}"); sys.exit(0)
position, got = parent.current_snapshot().summary["tidemark.lsn"], sorted(parent.scan("id > 0", ["id"]).to_arrow()["id"].to_pylist())
analyst = psycopg.connect(status["olap_url"], autocommit=True); analyst.execute(f"SET tidemark.read_at = '{position}'")
right = [it for it, in analyst.execute("SELECT id FROM job WHERE id > 0 ORDER BY id")]
print(f"{sys.argv[3]}: at {position} the table had {right}, and its snapshot has {got}")
sys.exit(0 if got == right else 10)
PYTHON
}
[ -n "${ROWS:-}" ] || { run control || exit 2; tm down --now >/dev/null 2>&1; rm -rf "$DIR/c"; }
run case; case $? in 0) ;; 10) bad "the parent's snapshot has a state that never was" ;; *) exit 2 ;; esac
exit $FAILED
