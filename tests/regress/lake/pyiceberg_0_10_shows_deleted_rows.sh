#!/bin/bash
# Bug: W710
# State: mended
# Promised (docs/iceberg.md): with its default settings, an engine gets PostgreSQL's rows or an error. What happens: a query node gives each data file and its deletion
# vector the same sequence number, and pyiceberg 0.10 applies a vector only if its number is greater. So a role, or anyone in `@now`, gets deleted rows, and both versions
# of an updated one. The controls are the same pyiceberg on the bucket's files, and pyiceberg 0.12 on the node's.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/releases.sh"; engine_of pyiceberg 0.10.0
up; role
q "$OLTP" -c "CREATE TABLE account AS SELECT id, 100 AS balance FROM generate_series(1, 100) id; GRANT SELECT ON account TO u" && tm checkpoint >/dev/null 2>&1 &&
    q "$OLTP" -c "DELETE FROM account WHERE id <= 10; UPDATE account SET balance = 50 WHERE id > 90" && tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
ask() { PYTHONPATH=$1 "$PY" -W ignore - "$DIR/status.json" "${@:2}" <<'PYTHON'
import json, sys, psycopg, pyiceberg
from pyiceberg.catalog.rest import RestCatalog
status, warehouse, who = json.load(open(sys.argv[1])), *sys.argv[2:]
keys = {"token": status["catalog_token"], "s3.access-key-id": status["store"]["access_key"], "s3.secret-access-key": status["store"]["secret_key"]}
right, name = psycopg.connect(status["oltp_url"]).execute("SELECT count(*), sum(balance) FROM account").fetchone(), f"pyiceberg {pyiceberg.__version__} in {warehouse} with the {who}"
try: rows = RestCatalog("lake", uri=status["catalog_url"], warehouse=warehouse, **keys if who == "token" else {"credential": "u:p"}).load_table("public.account").scan().to_arrow()
except Exception as error: print(f"{name} is refused: {error}"); sys.exit(0)
answer = rows.num_rows, sum(rows["balance"].to_pylist())
print(f"{'BAD: ' * (answer != right)}{name}: rows and sum {answer}, and PostgreSQL {right}")
sys.exit(10 * (answer != right))
PYTHON
}
ask "" postgres@now role && ask "$ENGINE" postgres token || exit 2
for how in "postgres@now role" "postgres role" "postgres@now token"; do ask "$ENGINE" $how; case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac; done
exit $FAILED
