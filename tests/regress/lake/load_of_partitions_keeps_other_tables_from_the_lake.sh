#!/bin/bash
# Bug: B154
# State: mended
# CI: no
# tests/README.md: a large transaction "keeps no other table from being fresh or published". The publisher's README: a slow table
# costs the others "up to 10 s, once". docs/iceberg.md: a table is 10 to 60 s old.
# One INSERT goes into 12 partitions, and then another transaction puts one row into a small table. The cut's shared difference runs out
# of time, so the small table needs a stream of its own, and queues for it behind the partitions. After 70 s other engines still lack its row.
# The least memory only makes the load last: it has 2 streams where the default has 8. The control puts the same rows into one partition.
. "$(dirname "$0")/../lib.sh"
load() { up --pageserver-memory "${MEMORY:-2GB}"; tm status --json >"$DIR/status.json"
PYTHONPATH=$HERE/lib/default-engines "$PY" - "$DIR" "$BIN" "$1" <<'PYTHON'
from engines import *
import subprocess, time
partitions = int(sys.argv[3])
postgres.execute("CREATE TABLE trip (month int, track path) PARTITION BY LIST (month);"
    + "".join(f"CREATE TABLE trip_{it} PARTITION OF trip FOR VALUES IN ({it});" for it in range(partitions)) + "CREATE TABLE bystander (n int)")
subprocess.run([sys.argv[2], "checkpoint", "--dir", directory + "/c"], check=True, capture_output=True)
postgres.execute(f"INSERT INTO trip SELECT n % {partitions}, (SELECT ('[' || repeat('(1.5,2.5),', 5000) || '(0,0)]')::path) FROM generate_series(1, 50000) n")
postgres.execute("INSERT INTO bystander VALUES (1)"); began = time.time()
while time.time() < began + 70:
    summary = pyiceberg().load_table("public.bystander").current_snapshot().summary
    if summary["total-records"] == "1": print(f"{partitions} partitions: published after {time.time() - began:.0f} s"); sys.exit(0)
    time.sleep(1)
print(f"{partitions} partitions: still at {summary['tidemark.lsn']}, held back from {summary['tidemark.held-back-from']}"); sys.exit(10)
PYTHON
}
load 1 || exit 2
tm down --now >/dev/null 2>&1; rm -rf "$DIR/c"
load "${PARTITIONS:-12}"; case $? in 0) ;; 10) bad "a table that the load did not touch is not published" ;; *) exit 2 ;; esac
exit $FAILED
