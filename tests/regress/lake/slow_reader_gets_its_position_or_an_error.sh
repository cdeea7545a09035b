#!/bin/bash
# State: mended
# Promised: a reader of a query node's snapshot gets the rows at its position, or an error. Between loading a table and reading it come changes, images,
# a restart of the node, damage to the files that the node has made, their loss, and the end of their paths' life. Each time a new reader is right.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TABLE t AS SELECT n, 0 AS amount FROM generate_series(1, 5000) n" && tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
PYTHONPATH=$HERE/lib "$PY" - "$DIR" "$BIN" "${PORT:-7400}" <<'PYTHON'
import contextlib, pathlib, shutil, subprocess, sys, time, psycopg, requests
from collections.abc import Callable
from engines import Engines
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.table import Table
folder, program, port = sys.argv[1:]
status = Engines(f"{folder}/status.json").status
made = pathlib.Path(folder, "c/nodes/query-1/made")
def tidemark(*words: str) -> None: subprocess.run([program, *words, "--dir", f"{folder}/c"], check=True, capture_output=True)
def fail(why: str) -> None: print("BAD:", why); sys.exit(10)
def change() -> list[tuple[int, int]]:
    with psycopg.connect(status["oltp_url"]) as postgres:
        return postgres.execute("UPDATE t SET amount = amount + 1 WHERE random() < 0.1; DELETE FROM t WHERE random() < 0.01") and postgres.execute("TABLE t ORDER BY n").fetchall()
def load() -> Table: return RestCatalog("lake", uri=status["catalog_url"], token=status["catalog_token"], warehouse="postgres@now").load_table("public.t")
def read(table: Table) -> list[tuple[int, int]]: return sorted((row["n"], row["amount"]) for row in table.scan().to_arrow().to_pylist())
def across(what: str, meanwhile: Callable[[], object], is_error: bool) -> None:
    rows, table = change(), load()
    scan = table.scan(); scan.plan_files(); change(); meanwhile()
    try:
        if read(table) != rows: fail(f"after {what} it has other rows")
        if is_error: fail(f"{what} has gone unnoticed")
    except OSError as error:
        if not is_error: fail(f"after {what}: {error}")
    rows = change()
    # A damaged file fails the first reader that comes to it, and is then made anew.
    for _ in range(len(list(made.iterdir())) * (what == "damage")):
        with contextlib.suppress(OSError): read(load()); break
    if rows != read(load()): fail(f"after {what} a new reader has other rows")
def restart(meanwhile: Callable[[], object]) -> None: tidemark("node", "stop", "query-1"); meanwhile(); tidemark("node", "start", "query-1")
def damage() -> None:
    for file in made.iterdir(): file.write_bytes(bytes(byte ^ (at == 9) for at, byte in enumerate(file.read_bytes())))
across("images", lambda: tidemark("checkpoint", "--compact"), False)
across("a restart", lambda: restart(lambda: None), False)
across("damage", damage, True)
across("a new disk", lambda: restart(lambda: shutil.rmtree(made)), True)

def url_of(table: Table) -> str: return str(table.config["s3.endpoint"]) + table.snapshots()[0].manifest_list.removeprefix("s3:/")
url = url_of(load())
signed = url.split("/")[-2]
forged = [url.replace(signed, signed[:at] + "ab"[signed[at] == "a"] + signed[at + 1:]) for at in [0, 20, len(signed) - 1]]
if (codes := [requests.get(it).status_code for it in [url, *forged]]) != [200, 404, 404, 404]: fail(f"a path and its altered copies get {codes}")

tidemark("down"); tidemark("up", "--detach", "--port", port, "--retention", "1s", "--lake-grace", "2s")
url, deadline = url_of(load()), time.monotonic() + 60
while (answer := requests.get(url)).ok and time.monotonic() < deadline: time.sleep(0.2)
if "has expired" not in answer.text: fail(f"an old path gets {answer.status_code}")
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
