#!/bin/bash
# Bug: W123
# State: mended
# Promised: an engine gets PostgreSQL's rows or an error. It may read the file at `metadata-location` in place of the catalog's answer, as ClickHouse does.
# The catalog renamed `money` whose currency has no cents only in its answer, so the file gave 5.00 for 500 yen. The control has dollars.
# The currency also changes with no write, there and back. And Java's client heeds a new schema only if the location is new too.
. "$(dirname "$0")/../lib.sh"
mkdir "$DIR/locale"; cp -r /usr/lib/locale/C.utf8 "$DIR/locale"; localedef -i ja_JP -f UTF-8 "$DIR/locale/ja_JP.utf8" && chmod -R a+rX "$DIR/locale" || exit 2
LOCPATH=$DIR/locale up
q "$OLTP" -c "CREATE DATABASE abroad" -c "ALTER DATABASE abroad SET lc_monetary = 'ja_JP.utf8'" || exit 2
for database in postgres abroad; do
    q "${OLTP%/*}/$database" -c "CREATE TABLE fare (price money, tax numeric, doc jsonb) PARTITION BY LIST (tax); CREATE TABLE part PARTITION OF fare DEFAULT;
        INSERT INTO fare VALUES (500::money, 0.5, '{}')" || exit 2
done
tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
PYTHONPATH=$HERE/lib "$PY" - "$DIR" "$BIN" <<'PYTHON'
import json, pathlib, subprocess, sys, requests
from engines import Engines
it = Engines(f"{sys.argv[1]}/status.json")
url, store, wrong = it.status["catalog_url"], it.status["store"], []
def load(database: str, table: str, **headers: str) -> tuple[dict, pathlib.Path]:
    headers["Authorization"] = f"Bearer {it.status['catalog_token']}"
    prefix = requests.get(f"{url}/v1/config?warehouse={database}", headers=headers).json()["overrides"]["prefix"]
    answer = requests.get(f"{url}/v1/{prefix}/namespaces/public/tables/{table}", headers=headers).json()
    return answer["metadata"]["schemas"][0], pathlib.Path(store["dir"], answer["metadata-location"].split("/", 3)[3])
def check(database: str, name: str) -> None:
    for table in ["fare", "part"]:
        served, file = load(database, table)
        stored = json.loads(file.read_text())["schemas"][0] if file.exists() else None
        if stored != served or served["fields"][0]["name"] != name: wrong.append(f"{database}.{table} should have {name}: the answer has {served}, and the file {stored}")
def publish(change: str) -> None:
    it.postgres.execute(change)
    subprocess.run([sys.argv[2], "checkpoint", "--dir", f"{sys.argv[1]}/c"], check=True, capture_output=True)
if load("postgres", "fare")[0]["fields"][0]["name"] != "price": sys.exit(2)
check("postgres", "price"); check("abroad", "price__as_dollars")
publish("ALTER DATABASE postgres SET lc_monetary = 'ja_JP.utf8'"); check("postgres", "price__as_dollars")
publish("ALTER DATABASE postgres RESET lc_monetary"); check("postgres", "price")

java = {"X-Client-Version": "Apache Iceberg 1.10.2"}
before, old_file = load("postgres", "part", **java)
publish("CREATE TABLE other (doc text)")
after, file = load("postgres", "part", **java)
if before == after or not old_file.exists(): sys.exit(2)
if file.exists(): wrong.append(f"the answer has a stand-in for doc, and names {file}, which has none")
for line in wrong: print("BAD:", line)
sys.exit(10 if wrong else 0)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
