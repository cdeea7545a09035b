#!/bin/bash
# Bug: W18
# State: mended
. "$(dirname "$0")/../lib.sh"
# README: "never another answer"; docs/promises.md: "Outside readers of the Iceberg tables see the same rows". A value that
# Iceberg's type cannot hold is served as NULL, with its text in another column. docs/iceberg.md says so, but a query that does not
# know gets a wrong answer and no error: tariffs that are valid until 'infinity' are not current, and count as having no end at all.
# The right answer, or an error for such a column or table, would both do. The control has no such values.
up
q "$OLTP" -c "CREATE TABLE tariff (valid_to timestamptz, last_day date, price numeric(8, 2), grid int[], terms text)" \
    -c "INSERT INTO tariff VALUES ('2090-01-01', '2090-01-01', 5, '{1}', 'x'); CREATE TABLE control AS TABLE tariff" \
    -c "INSERT INTO tariff VALUES ('infinity', 'infinity', 'NaN', '{{1,2},{3,4}}', repeat('ab', 20000000))" || exit 2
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
for table in ["control", "tariff"]:
    in_duckdb(f"SELECT count(*) FROM {table} WHERE valid_to > '2030-01-01'")
    in_duckdb(f"SELECT count(*) FROM {table} WHERE last_day IS NULL")
    in_duckdb(f"SELECT sum(price) FROM {table}")
    in_duckdb(f"SELECT count(grid) FROM {table}")
    in_duckdb(f"SELECT max(length(terms)) FROM {table}")
    in_pyiceberg(table, "last_day > '2030-01-01'")
    if failed and table == "control": sys.exit(2)
sys.exit(failed)
PYTHON
exit $?
