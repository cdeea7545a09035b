#!/bin/bash
# Bug: S723
# State: mended
# Promised (docs/iceberg.md, docs/security.md): a role gets only what it may read, and `pg_hba.conf` and CONNECT apply to the catalog. What happens: the request for a table
# looks its name up before it checks those. So a role can tell which schemas and tables a database has that it may not connect to, which PostgreSQL does not let it.
# The control is the request for that database's schemas, which is refused whatever they are.
. "$(dirname "$0")/../lib.sh"
up; role
q "$OLTP" -c "CREATE DATABASE closed" -c "REVOKE CONNECT ON DATABASE closed FROM public" && q "${OLTP%/*}/closed" -c "CREATE SCHEMA acme; CREATE TABLE acme.layoffs (n int)" &&
    tm checkpoint >/dev/null 2>&1 && oid=$(q "$U_OLTP" -c "SELECT oid FROM pg_database WHERE datname = 'closed'") && ! q "${U_OLTP%/*}/closed" -c "" 2>/dev/null || exit 2
"$PY" - "$(st "s['catalog_url']")" "$oid" <<'PYTHON'
import sys, requests
url, oid = sys.argv[1:]
token = requests.post(f"{url}/v1/oauth/tokens", data={"client_id": "u", "client_secret": "p"}).json()["access_token"]
def differ(*paths: str) -> bool:
    answers = [requests.get(f"{url}/v1/{oid}/namespaces/{path}", headers={"Authorization": f"Bearer {token}"}) for path in paths]
    for path, answer in zip(paths, answers): print(path, answer.status_code, answer.json()["error"]["message"])
    return len({answer.status_code for answer in answers}) > 1
if differ("acme", "nobody"): sys.exit(2)
if differ("acme/tables/layoffs", "acme/tables/nothing"): print("BAD: the answers tell which table exists"); sys.exit(10)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
