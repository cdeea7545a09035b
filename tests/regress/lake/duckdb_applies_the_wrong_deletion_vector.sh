#!/bin/bash
# Bug: W1
# State: mended
. "$(dirname "$0")/../lib.sh"
# docs/promises.md: "Outside readers of the Iceberg tables see the same rows"; docs/iceberg.md shows DuckDB. A cut puts all of a
# table's deletion vectors in one Puffin file. When the first is longer than the rest of that file, DuckDB 1.5.5 with its default
# settings applies the first vector to the other data files too: live rows vanish and deleted ones come back, with no error.
# That is the usual shape, many changes in a large old file and a few in a new one. pyiceberg, and DuckDB without its file cache, are the controls.
up
q "$OLTP" -c "CREATE TABLE booking AS SELECT g AS id, 100 AS amount FROM generate_series(1, 10000) g" && tm checkpoint >/dev/null 2>&1 || exit 2
q "$OLTP" -c "INSERT INTO booking SELECT g, 100 FROM generate_series(10001, 11000) g" && tm checkpoint >/dev/null 2>&1 || exit 2
q "$OLTP" -c "DELETE FROM booking WHERE id <= 10000 AND id % 10 = 0 OR id = 10001" && tm checkpoint >/dev/null 2>&1 || exit 2
tm status --json >"$DIR/status.json" || exit 2
"$PY" - "$DIR" <<'PYTHON'
import json, sys
import duckdb, duckdb_extensions, psycopg
from pyiceberg.catalog.rest import RestCatalog
directory = sys.argv[1]
s = json.load(open(f"{directory}/status.json")); store = s["store"]
SQL = "SELECT count(*), sum(amount), count(*) FILTER (WHERE id = 10001), count(*) FILTER (WHERE id = 10010) FROM booking"
def in_duckdb(setting=""):
    duck = duckdb.connect(config={"extension_directory": f"{directory}/duckdb"})
    for extension in ["httpfs", "avro", "iceberg"]: duckdb_extensions.import_extension(extension, con=duck)
    duck.execute(f"""{setting}
        CREATE SECRET (TYPE s3, KEY_ID '{store["access_key"]}', SECRET '{store["secret_key"]}',
                       ENDPOINT '{store["endpoint"].split("//")[1]}', USE_SSL false, URL_STYLE 'path');
        ATTACH 'postgres' AS lake (TYPE iceberg, ENDPOINT '{s["catalog_url"]}', TOKEN '{s["catalog_token"]}'); USE lake.public""")
    return duck.execute(SQL).fetchone()
keys = {"s3.access-key-id": store["access_key"], "s3.secret-access-key": store["secret_key"]}
catalog = RestCatalog("lake", uri=s["catalog_url"], token=s["catalog_token"], warehouse="postgres", **keys)
booking = catalog.load_table("public.booking").scan().to_arrow()
right = psycopg.connect(s["oltp_url"]).execute(SQL).fetchone()
print("(rows, amount, copies of the deleted booking 10001, copies of the live booking 10010)\nPostgreSQL:", right)
controls = {"pyiceberg": duckdb.sql(SQL).fetchone(), "DuckDB without its file cache": in_duckdb("SET enable_external_file_cache = false;")}
for name, answer in controls.items(): print(f"{name}: {answer}")
answer = in_duckdb()
print(f"{'BAD: ' * (answer != right)}DuckDB {duckdb.__version__}: {answer}")
sys.exit(answer != right or any(it != right for it in controls.values()))
PYTHON
exit $?
