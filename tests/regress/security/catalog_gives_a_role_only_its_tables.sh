#!/bin/bash
# State: mended
# Promised: a role that logs in to the Iceberg catalog gets only the tables that it may read whole, never the bucket's keys, and no column that is not the
# table's. Once a right is withdrawn, the tokens and paths that it has are no good on any node. ENGINE=spark adds Spark.
. "$(dirname "$0")/../lib.sh"
[ "${ENGINE:=}" != spark ] || PY=$HERE/python-spark
printf '%s\n' "host postgres bob all reject" "host all cid all reject" "host all all all scram-sha-256" >"$DIR/pg_hba.conf"
up --query-nodes 2 --hba-file "$DIR/pg_hba.conf"
q "$OLTP" <<'SQL' || exit 2
CREATE ROLE analysts; CREATE ROLE ann LOGIN PASSWORD 'p&ss wörd' IN ROLE analysts;
CREATE ROLE bob LOGIN PASSWORD 'p' IN ROLE analysts; CREATE ROLE cid LOGIN PASSWORD 'p' IN ROLE analysts;
CREATE TABLE open AS SELECT n, 'secret' AS dropped FROM generate_series(1, 10) n;
CREATE TABLE parent (n int); CREATE TABLE heir (extra text) INHERITS (parent); INSERT INTO heir VALUES (1, 'secret');
CREATE TABLE closed AS TABLE open; CREATE TABLE partly AS TABLE open; CREATE TABLE guarded AS TABLE open;
CREATE SCHEMA hidden; CREATE TABLE hidden.inside AS TABLE open;
GRANT SELECT ON open, parent, guarded, hidden.inside TO analysts; GRANT SELECT (n) ON partly TO analysts;
ALTER TABLE guarded ENABLE ROW LEVEL SECURITY; CREATE POLICY few ON guarded USING (n < 3)
SQL
tm checkpoint >/dev/null 2>&1 && q "$OLTP" -c "ALTER TABLE open DROP dropped; DELETE FROM open WHERE n = 1" && tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
PYTHONPATH=$HERE/lib "$PY" -W ignore - "$DIR" "$ENGINE" <<'PYTHON'
import sys, duckdb, pyarrow.parquet, requests
from collections.abc import Callable
from engines import Engines
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.exceptions import RESTError
folder, engine = sys.argv[1:]
it, PASSWORD = Engines(f"{folder}/status.json"), "p&ss wörd"
url, nodes = it.status["catalog_url"], [node["metrics_url"].removesuffix("/metrics") for node in it.status["nodes"] if node["role"] == "query"]
def expect(what: str, got: object, right: object) -> None:
    if got != right: print(f"BAD: {what}: {got}, and not {right}"); sys.exit(10)
def is_refused(work: Callable[[], object]) -> bool:
    try: work()
    except (RESTError, OSError, duckdb.Error): return True
    return False
def connect(warehouse: str = "postgres@now", credential: str = f"ann:{PASSWORD}") -> RestCatalog: return RestCatalog("lake", uri=url, credential=credential, warehouse=warehouse)
def attach() -> None: it.duck.execute(f"USE memory; DETACH DATABASE IF EXISTS own; ATTACH 'postgres' AS own (TYPE iceberg, ENDPOINT '{url}', CLIENT_ID 'ann', CLIENT_SECRET '{PASSWORD}')")
def count(table: str) -> object: return it.duck.execute(f"SELECT count(n) FROM own.{table}").fetchall()

try: connect()
except RESTError as error: expect("logging in", error, "no error")
for credential in ["ann:wrong", "ann:", f"nobody:{PASSWORD}", "analysts:", "bob:p", "cid:p"]: expect(f"whether {credential} is refused", is_refused(lambda: connect(credential=credential)), True)
it.duck.execute(f"CREATE OR REPLACE SECRET (TYPE s3, KEY_ID 'none', SECRET 'none', ENDPOINT '{it.status['store']['endpoint'].split('//')[1]}', USE_SSL false, URL_STYLE 'path')"); attach()
expect("DuckDB's rows", [count("public.open"), count("public.parent")], [[(9,)], [(1,)]])
OTHERS = ["public.closed", "public.partly", "public.guarded", "public.heir", "hidden.inside"]
expect("DuckDB's other tables", [name for name in OTHERS if not is_refused(lambda: count(name))], [])
for warehouse in ["postgres", "postgres@now", "postgres@cut"]:
    catalog = connect(warehouse)
    expect(f"what {warehouse} lists", (catalog.list_namespaces(), sorted(catalog.list_tables("public"))), ([("public",)], [("public", "open"), ("public", "parent")]))
    expect(f"the other tables of {warehouse}", [name for name in OTHERS if not is_refused(lambda: catalog.load_table(name))], [])
    for name, rows in [("public.open", 9), ("public.parent", 1)]:
        table = catalog.load_table(name)
        expect(f"the rows of {name}", table.scan().to_arrow().num_rows, rows)
        expect("whether it has the bucket's key", it.status["store"]["secret_key"] in str([catalog.properties, table.config, table.metadata]), False)
        files = [pyarrow.parquet.read_table(table.io.new_input(task.file.file_path).open()) for task in table.scan().plan_files()]
        expect(f"the columns in the files of {name}", {column for file in files for column in file.column_names}, {"n", "tidemark_address"})
if engine == "spark":
    from spark import spark
    ask = spark(folder, it.status, "postgres@now", f"ann:{PASSWORD}")
    expect("Spark's rows and tables", (ask("SELECT count(n) FROM open"), sorted(row[1] for row in ask("SHOW TABLES"))), ([(9,)], ["open", "parent"]))

for withdrawal, return_of_it in [
    ("REVOKE SELECT ON open FROM analysts", "GRANT SELECT ON open TO analysts"),
    ("REVOKE analysts FROM ann", "GRANT analysts TO ann"),
    ("REVOKE USAGE ON SCHEMA public FROM public", "GRANT USAGE ON SCHEMA public TO public"),
    ("REVOKE CONNECT ON DATABASE postgres FROM public", "GRANT CONNECT ON DATABASE postgres TO public"),
    ("ALTER TABLE open ENABLE ROW LEVEL SECURITY", "ALTER TABLE open DISABLE ROW LEVEL SECURITY"),
    ("ALTER ROLE ann NOLOGIN", "ALTER ROLE ann LOGIN"),
    ("ALTER ROLE ann VALID UNTIL '2001-01-01'", "ALTER ROLE ann VALID UNTIL 'infinity'"),
    ("ALTER ROLE ann PASSWORD 'another'", f"ALTER ROLE ann PASSWORD '{PASSWORD}'"),
    ("ALTER TABLE open OWNER TO ann; DROP OWNED BY ann; DROP ROLE ann", "SELECT"),
]:
    catalog = connect(); attach()
    table = catalog.load_table("public.open")
    paths = [table.snapshots()[0].manifest_list, *(task.file.file_path for task in table.scan().plan_files())]
    def answers() -> set[bool]: return {requests.head(node + path.removeprefix("s3:/")).ok for node in nodes for path in paths}
    expect(f"before {withdrawal}", (answers(), count("public.open")), ({True}, [(9,)]))
    it.postgres.execute(withdrawal)
    expect(f"the paths after {withdrawal}", answers(), {False})
    readers = [lambda: catalog.load_table("public.open"), lambda: table.scan().to_arrow(), lambda: count("public.open")]
    expect(f"the refusals after {withdrawal}", [is_refused(reader) for reader in readers], [True] * 3)
    it.postgres.execute(return_of_it)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
