#!/bin/bash
# State: mended
# By Iceberg's REST specification, a list under a `parent` that does not exist is 404, and `snapshots=refs` gives only the snapshots that are
# referred to. In HTTP the case of a scheme does not matter. Each has a control beside it.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TABLE t AS SELECT 1 AS n" && tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
"$PY" - "$DIR/status.json" <<'PYTHON'
import json, sys, requests
status = json.load(open(sys.argv[1]))
def get(path: str, scheme: str = "Bearer", token: str = status["catalog_token"]) -> requests.Response:
    return requests.get(f"{status['catalog_url']}/v1/{path}", headers={"Authorization": f"{scheme} {token}"})
namespaces = get("config").json()["overrides"]["prefix"] + "/namespaces"
def unreferenced(which: str) -> set[int]:
    metadata = get(f"{namespaces}/public/tables/t?snapshots={which}").json()["metadata"]
    return {it["snapshot-id"] for it in metadata["snapshots"]} ^ {it["snapshot-id"] for it in metadata["refs"].values()}
if get(f"{namespaces}?parent=public").json() != {"namespaces": []} or not unreferenced("all"): sys.exit(2)
got = [get(f"{namespaces}?parent=nowhere").status_code, unreferenced("refs"), get("config", "bearer").status_code,
       get("config", "bearer", "wrong").status_code, get("config", "Digest").status_code]
if got != [404, set(), 200, 401, 401]: print("BAD:", got); sys.exit(10)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
