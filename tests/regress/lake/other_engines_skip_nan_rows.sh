#!/bin/bash
# Bug: W19
# State: mended
. "$(dirname "$0")/../lib.sh"
# docs/promises.md: "Outside readers of the Iceberg tables see the same rows", and docs/iceberg.md lists no exception for floats.
# But each file's footer has a minimum and a maximum that pass over NaN. Both engines then skip the row group, and a filter
# silently loses the NaN rows. The controls are the same conditions in a form that is not pushed down, or on a file whose
# other values keep it from being skipped: there both engines agree with PostgreSQL.
up
q "$OLTP" -c "CREATE TABLE reading (v float8); INSERT INTO reading VALUES (1), ('NaN'), (1)" \
    -c "CREATE TABLE control (v float8); INSERT INTO control VALUES (1), ('NaN'), (9)" || exit 2
tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
"$PY" - "$DIR" <<'PYTHON'
import json, sys
import duckdb, duckdb_extensions, psycopg
from pyiceberg.catalog.rest import RestCatalog
directory = sys.argv[1]
s = json.load(open(f"{directory}/status.json")); store = s["store"]
duck = duckdb.connect(config={"extension_directory": f"{directory}/duckdb"})
for extension in ["httpfs", "avro", "iceberg"]: duckdb_extensions.import_extension(extension, con=duck)
duck.execute(f"""CREATE SECRET (TYPE s3, KEY_ID '{store["access_key"]}', SECRET '{store["secret_key"]}',
                                ENDPOINT '{store["endpoint"].split("//")[1]}', USE_SSL false, URL_STYLE 'path');
                 ATTACH 'postgres' AS lake (TYPE iceberg, ENDPOINT '{s["catalog_url"]}', TOKEN '{s["catalog_token"]}'); USE lake.public""")
keys = {"s3.access-key-id": store["access_key"], "s3.secret-access-key": store["secret_key"]}
catalog = RestCatalog("lake", uri=s["catalog_url"], token=s["catalog_token"], warehouse="postgres", **keys)
postgres, failed = psycopg.connect(s["oltp_url"]), 0
def compare(engine, sql, ask):
    global failed
    right = str(postgres.execute(sql).fetchone()[0])
    try: answer = str(ask())
    except Exception as error: return print(f"{engine} refuses: {sql}: {str(error)[:100]}")
    failed |= answer != right
    print(f"{'BAD: ' * (answer != right)}{sql}: PostgreSQL {right}, {engine} {answer}")
def in_duckdb(sql): compare("DuckDB", sql, lambda: duck.execute(sql).fetchone()[0])
def in_pyiceberg(table, condition):
    compare("pyiceberg", f"SELECT count(*) FROM {table} WHERE {condition}",
            lambda: catalog.load_table(f"public.{table}").scan(row_filter=condition).to_arrow().num_rows)
in_duckdb("SELECT sum((v = 'NaN')::int) FROM reading")
in_duckdb("SELECT count(*) FROM control WHERE v > 5")
in_pyiceberg("control", "v != 1")
if failed: sys.exit(2)
in_duckdb("SELECT count(*) FROM reading WHERE v = 'NaN'")
in_duckdb("SELECT count(*) FROM reading WHERE v > 5")
in_duckdb("SELECT count(*) FROM reading WHERE v <> 1")
in_pyiceberg("reading", "v != 1")
sys.exit(failed)
PYTHON
exit $?
