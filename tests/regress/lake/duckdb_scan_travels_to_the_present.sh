#!/bin/bash
# Bug: W711
# State: mended
# Promised (docs/iceberg.md, P203): there is no time travel, and it "gives an error, never other rows". What happens: in `@now`, and for a role in `@cut`, DuckDB's
# `iceberg_scan(table, snapshot_from_timestamp => …)` answers for any time of the last ten minutes with the rows of the present. The control is the token in `@cut`, which gets an error.
. "$(dirname "$0")/../lib.sh"
up; role
q "$OLTP" -c "CREATE TABLE booking AS SELECT generate_series(1, 100) n; GRANT SELECT ON booking TO u" && tm checkpoint >/dev/null 2>&1 && sleep 2 && before=$(date -u '+%F %T') && sleep 2 &&
    q "$OLTP" -c "DELETE FROM booking WHERE n > 10" && tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
PYTHONPATH=$HERE/lib "$PY" -W ignore - "$DIR/status.json" "$before" <<'PYTHON'
import sys, duckdb
from engines import Engines
it = Engines(sys.argv[1])
def is_right(warehouse: str, who: str) -> bool:
    login = {"token": f"TOKEN '{it.status['catalog_token']}'", "role": "CLIENT_ID 'u', CLIENT_SECRET 'p'"}[who]
    it.duck.execute(f"DETACH DATABASE IF EXISTS own; ATTACH '{warehouse}' AS own (TYPE iceberg, ENDPOINT '{it.status['catalog_url']}', {login})")
    assert it.duck.execute("SELECT count(n) FROM own.public.booking").fetchall() == [(10,)]
    try: [(rows,)] = it.duck.execute(f"SELECT count(n) FROM iceberg_scan('own.public.booking', snapshot_from_timestamp => TIMESTAMP '{sys.argv[2]}')").fetchall()
    except duckdb.Error as error: print(f"{warehouse} with the {who}: {str(error).splitlines()[0][-130:]}"); return True
    print(f"{'BAD: ' * (rows != 100)}{warehouse} with the {who}: the table had 100 rows before the DELETE, and time travel to then gives {rows}")
    return rows == 100
if not is_right("postgres@cut", "token"): sys.exit(2)
sys.exit(0 if all([is_right("postgres@now", "token"), is_right("postgres@now", "role"), is_right("postgres@cut", "role")]) else 10)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
