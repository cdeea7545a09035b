#!/bin/bash
# Bug: W20
# State: mended
. "$(dirname "$0")/../lib.sh"
# What is left of W20. DuckDB takes a table to be empty before its first snapshot, and the one that makes time travel fail is dated 1970.
# So an earlier time reads as no rows, with no error, where every later time before the last cut is refused. An error would be right.
up
q "$OLTP" -c "CREATE TABLE booking AS SELECT generate_series(1, 10) AS id" && tm checkpoint >/dev/null 2>&1 || exit 2
tm status --json >"$DIR/status.json" || exit 2
"$PY" - "$DIR" <<'PYTHON'
import json, sys
import duckdb, duckdb_extensions
directory = sys.argv[1]
s = json.load(open(f"{directory}/status.json")); store = s["store"]
duck = duckdb.connect(config={"extension_directory": f"{directory}/duckdb"})
for extension in ["httpfs", "avro", "iceberg"]: duckdb_extensions.import_extension(extension, con=duck)
duck.execute(f"""CREATE SECRET (TYPE s3, KEY_ID '{store["access_key"]}', SECRET '{store["secret_key"]}',
                                ENDPOINT '{store["endpoint"].split("//")[1]}', USE_SSL false, URL_STYLE 'path');
                 ATTACH 'postgres' AS lake (TYPE iceberg, ENDPOINT '{s["catalog_url"]}', TOKEN '{s["catalog_token"]}')""")
def count(at):
    try: return duck.execute(f"SELECT count(*) FROM lake.public.booking {at}").fetchone()[0]
    except duckdb.Error as error: return f"refused: {error}"
if count("") != 10: sys.exit(2)
answer = count("AT (TIMESTAMP => TIMESTAMP '1969-07-20')")
print(f"in 1969: {answer}")
sys.exit(3 if isinstance(answer, int) else 0)
PYTHON
case $? in 0) ;; 3) bad "a time that is not kept was answered";; *) exit 2;; esac
exit $FAILED
