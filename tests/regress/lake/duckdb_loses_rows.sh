#!/bin/bash
# Bug: W1
# State: mended
. "$(dirname "$0")/../lib.sh"
# P39: "Outside readers of the Iceberg tables see the same rows" (docs/promises.md), and DuckDB is the first that docs/iceberg.md names.
# A cut puts the deletion vectors of several data files in one Puffin file. When a large vector is followed by a small one, DuckDB 1.5.5
# applies the first to both files, with no error: live rows vanish, and deleted ones come back. No fault is needed, only two UPDATEs.
# The files are valid, and the slip is in DuckDB's cache of them. One vector to a Puffin file would avoid it.
up
q "$OLTP" -c "CREATE TABLE t AS SELECT i AS id, 0 AS v FROM generate_series(1, 10000) i" && tm checkpoint >/dev/null 2>&1 &&
q "$OLTP" -c "UPDATE t SET v = 1 WHERE id % 3 > 0" && tm checkpoint >/dev/null 2>&1 &&
q "$OLTP" -c "UPDATE t SET v = 2 WHERE id <= 20" && tm checkpoint >/dev/null 2>&1 || exit 2
SQL="SELECT count(*), count(DISTINCT id), sum(v) FROM t"
ROWS=$(q "$OLTP" -c "$SQL")
echo "$SQL"; echo "the primary:                   $ROWS"; echo "the analytic endpoint:         $(q "$OLAP" -c "$SQL")"
tm status --json >"$DIR/status.json"
"$PY" - "$DIR/status.json" "$SQL" "$ROWS" <<'PYTHON'
import duckdb, importlib.resources, json, sys
from pyiceberg.catalog.rest import RestCatalog
status, sql, want = json.load(open(sys.argv[1])), sys.argv[2], sys.argv[3]
store, show = status["store"], lambda row: "|".join(map(str, row))

def with_duckdb(*settings):
    db = duckdb.connect()
    for name in "httpfs", "avro", "iceberg":
        db.execute(f"LOAD '{next(importlib.resources.files('duckdb_extension_' + name).rglob('*.duckdb_extension'))}'")
    db.execute(f"""CREATE SECRET (TYPE s3, KEY_ID '{store['access_key']}', SECRET '{store['secret_key']}', ENDPOINT '{store['endpoint'][7:]}', USE_SSL false, URL_STYLE 'path');
                   ATTACH 'postgres' AS lake (TYPE iceberg, ENDPOINT '{status['catalog_url']}', TOKEN '{status['catalog_token']}'); USE lake.public; {';'.join(settings)}""")
    return show(db.execute(sql).fetchone())

catalog = RestCatalog("lake", uri=status["catalog_url"], token=status["catalog_token"], warehouse="postgres",
                      **{"s3.access-key-id": store["access_key"], "s3.secret-access-key": store["secret_key"]})
t = catalog.load_table("public.t").scan().to_arrow()
print("pyiceberg:                    ", show(duckdb.sql(sql).fetchone()))
print("DuckDB without its file cache:", with_duckdb("SET enable_external_file_cache = false"))
print("DuckDB, as docs/iceberg.md:   ", got := with_duckdb())
sys.exit(0 if got == want else 7)
PYTHON
case $? in 0) ;; 7) bad "DuckDB read other rows than the table has" ;; *) exit 2 ;; esac
exit $FAILED
