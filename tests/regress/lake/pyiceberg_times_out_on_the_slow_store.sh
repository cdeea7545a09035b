#!/bin/bash
# State: mended
# With the store at the job's 2 to 5 s, pyiceberg with its default settings fails to scan: its S3 client gives up after 3 s.
# The catalog's defaults must give it longer.
. "$(dirname "$0")/../lib.sh"
up --safekeepers 1 --pageserver-memory 2GB --query-memory 1GB
q "$OLTP" -c "CREATE TABLE parcel AS SELECT generate_series(1, 1000) AS id" || exit 2
tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" && tm store-faults --latency 4500ms..5s >/dev/null 2>&1 || exit 2
"$PY" - "$DIR/status.json" <<'PYTHON'
import json, sys
from pyiceberg.catalog.rest import RestCatalog
s = json.load(open(sys.argv[1]))
keys = {"s3.access-key-id": s["store"]["access_key"], "s3.secret-access-key": s["store"]["secret_key"]}
table = RestCatalog("lake", uri=s["catalog_url"], token=s["catalog_token"], warehouse="postgres", **keys).load_table("public.parcel")
try: sys.exit(0 if table.scan().to_arrow().num_rows == 1000 else 10)
except OSError as error: print("BAD:", str(error)[:200]); sys.exit(10)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
