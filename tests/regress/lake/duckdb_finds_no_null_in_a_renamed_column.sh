#!/bin/bash
# Bug: W712
# State: mended
# Promised (docs/iceberg.md): a column that is served under another name leaves "a field `c` that fails when it is read", so an engine gets PostgreSQL's rows or an error.
# What happens: DuckDB 2.0 answers `WHERE c IS NULL` on that field with no rows and no error, since it skips row groups by the statistics of the address, which is never null.
# DuckDB 1.4 does so for IS NOT NULL too. The control is DuckDB 1.5.5, which gets an error.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/releases.sh"
up
q "$OLTP" <<'SQL' && tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
CREATE TYPE state AS ENUM ('paid', 'shipped'); CREATE TABLE ticket (id int, status text);
CREATE TABLE booking (id int, status state); INSERT INTO booking VALUES (1, 'paid'), (2, NULL), (3, NULL);
CREATE TABLE contract (id int, ends date); INSERT INTO contract VALUES (1, 'infinity'), (2, NULL), (3, '2030-01-01')
SQL
ask() { PYTHONPATH=$1:$HERE/lib "$PY" -W ignore - "$DIR/status.json" <<'PYTHON'
import sys, duckdb
from engines import RENAMED, Engines
it = Engines(sys.argv[1], "postgres@now")
print("DuckDB", duckdb.__version__)
assert it.duckdb("SELECT sum(id) FROM booking")
# 1.4.4 is refused a table with an overflow, and shows only the status.
refused = "|tables/contract' returned an error response .HTTP 400" * (duckdb.__version__ == "1.4.4")
for condition in ["booking WHERE status IS NULL", "booking WHERE status IS NOT NULL", "contract WHERE ends IS NULL", "contract WHERE ends IS NOT NULL"]: it.duckdb(f"SELECT count(*) FROM {condition}", RENAMED + refused)
sys.exit(10 * bool(it.wrong))
PYTHON
}
ask "" || exit 2
for version in 2.0.0 1.4.4; do engine_of duckdb $version; ask "$ENGINE"; case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac; done
exit $FAILED
