#!/bin/bash
# Bug: B775 W712
# State: mended
# Needs: release 6473b158
# Promised (crates/columns/lake/LIMITS.md): the first cut after an upgrade writes an earlier release's manifests anew, also for a table that nobody writes.
# With the old ones, a parent's row ids repeat, and DuckDB 1.4.4 finds no null in a renamed column.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/releases.sh"
NEW=$BIN; BIN=$OLD; up
q "$OLTP" <<'SQL' && tm checkpoint >/dev/null 2>&1 && tm down >/dev/null 2>&1 || exit 2
CREATE TYPE state AS ENUM ('paid'); CREATE TABLE ticket (status text); CREATE TABLE booking (id int, status state); INSERT INTO booking VALUES (1, 'paid'), (2, NULL);
CREATE TABLE parent (k int) PARTITION BY LIST (k); CREATE TABLE even PARTITION OF parent FOR VALUES IN (0); CREATE TABLE odd PARTITION OF parent FOR VALUES IN (1);
INSERT INTO parent SELECT n % 2 FROM generate_series(1, 10) n
SQL
BIN=$NEW; up
tm checkpoint >/dev/null 2>&1 && tm verify >/dev/null && tm status --json >"$DIR/status.json" || exit 2
for version in 1.4.4 2.0.0; do engine_of duckdb $version
PYTHONPATH=$ENGINE:$HERE/lib "$PY" -W ignore - "$DIR/status.json" <<'PYTHON'
import sys, duckdb
from engines import RENAMED, Engines
it, sql = Engines(sys.argv[1], "postgres@cut"), "SELECT count(*) FROM parent"
it.duckdb("SELECT sum(id) FROM booking")
it.duckdb("SELECT count(*) FROM booking WHERE status IS NULL", RENAMED)
if duckdb.__version__ != "1.4.4": it.compare("DuckDB's row ids", sql, lambda: it.duck.execute("SELECT count(DISTINCT _row_id) FROM parent").fetchall())
sys.exit(10 * bool(it.wrong))
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac; done
exit $FAILED
