#!/bin/bash
# Bug: W76
# State: mended
BUGS=$(dirname "$0")/..
. "$BUGS/lib.sh"; . "$BUGS/lib/compare.sh"
# Promised: another engine gets PostgreSQL's rows or an error. On 18, an infinite interval is written to Iceberg as a finite one.
up --postgres 18
q "$OLTP" -c "CREATE TABLE t (id int, c interval)" -c "INSERT INTO t VALUES (1, '1 day'), (2, 'infinity'), (3, '-infinity')" || exit 2
tm checkpoint >/dev/null 2>&1 || exit 2
read -r -d '' READ <<'PY'
import json, sys
from pyiceberg.catalog.rest import RestCatalog
s = json.load(sys.stdin); o = s["store"]
store = {"s3.access-key-id": o["access_key"], "s3.secret-access-key": o["secret_key"], "s3.endpoint": o["endpoint"],
         "s3.region": o["region"], "s3.resolve-region": "false"}
catalog = RestCatalog("lake", uri=s["catalog_url"], token=s["catalog_token"], warehouse="postgres", **store)
for row in catalog.load_table("public.t").scan().to_arrow().to_pylist():
    print(row.pop("id"), *filter(None, row.values()), sep="|")
PY
lake=$(tm status --json | "$BUGS/../../scripts/python" -c "$READ" | sort)
grep -qx '1|1 day' <<<"$lake" || { echo "the control differs: $lake"; exit 2; }
rows=$(q "$OLTP" -c "SELECT * FROM t ORDER BY 1")
[[ $rows == "$lake" ]] || bad "PostgreSQL: $(shown "$rows"); Iceberg: $(shown "$lake")"
exit $FAILED
