#!/bin/bash
# Bug: B766
# State: mended
# Promised (docs/iceberg.md): the position of `@now` is good "for the retention. After that each request fails with 'has expired'". What happens: each request renews
# the hold, before any right is checked. So a client that asks more often than `lake_grace` keeps its position for ever, and the bucket deletes nothing of any table from there on.
# Here that client is a role which has lost CONNECT, and is refused each time. The control is the same role, silent. The retention and the grace are short to save time.
. "$(dirname "$0")/../lib.sh"
up --retention 2s --lake-grace 3s; role
q "$OLTP" -c "CREATE TABLE report AS SELECT 1 AS n; GRANT SELECT ON report TO u" && tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
"$PY" -W ignore - "$DIR" "$BIN" <<'PYTHON'
import json, subprocess, sys, threading, time, psycopg
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.exceptions import RESTError
folder, program = sys.argv[1:]
status = json.load(open(f"{folder}/status.json"))
postgres = psycopg.connect(status["oltp_url"], autocommit=True)
def is_kept(name: str, polls: bool, seconds: int) -> bool:
    catalog, done, start = RestCatalog("lake", uri=status["catalog_url"], credential="u:p", warehouse="postgres@now"), threading.Event(), time.time()
    def ask() -> object:
        try: return catalog.load_table("public.report").scan().to_arrow()["n"].to_pylist()
        except RESTError as error: return str(error)
    def poll() -> None:
        while not done.wait(0.5): ask()
    before = ask()
    poller = threading.Thread(target=poll if polls else None); poller.start()
    postgres.execute("REVOKE CONNECT ON DATABASE postgres FROM public")
    while time.time() < start + seconds:
        postgres.execute("UPDATE report SET n = n + 1")
        subprocess.run([program, "checkpoint", "--dir", f"{folder}/c"], check=True, capture_output=True)
        time.sleep(1)
    postgres.execute("GRANT CONNECT ON DATABASE postgres TO public")
    after, now = ask(), postgres.execute("SELECT n FROM report").fetchone()
    done.set(); poller.join()
    print(f"{name}: after {time.time() - start:.0f} s PostgreSQL has {now[0]}, and the client gets {after}")
    return after == before
if is_kept("The control", False, 30): sys.exit(2)
if is_kept("A client that asks twice a second", True, 50): print("BAD: the position has outlived the retention"); sys.exit(10)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
