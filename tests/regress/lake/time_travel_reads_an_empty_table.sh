#!/bin/bash
# Bug: W20
# State: mended
. "$(dirname "$0")/../lib.sh"
# README: "PostgreSQL's answer or a clear error, never another answer". docs/limits.md says that the catalog has "no time travel",
# but that is no refusal: a table's metadata lists only the newest snapshot, so DuckDB takes the table to have been EMPTY at every
# earlier time, well within retention. The same query gave the 10 rows until the next cut. Those rows, or an error, would be right.
up
q "$OLTP" -c "CREATE TABLE booking AS SELECT generate_series(1, 10) AS id" && tm checkpoint >/dev/null 2>&1 || exit 2
tm status --json >"$DIR/status.json" || exit 2
"$PY" - "$BIN" "$DIR" <<'PYTHON'
import json, subprocess, sys, time
import duckdb, duckdb_extensions, psycopg
binary, directory = sys.argv[1:]
s = json.load(open(f"{directory}/status.json")); store = s["store"]
duck = duckdb.connect(config={"extension_directory": f"{directory}/duckdb"})
for extension in ["httpfs", "avro", "iceberg"]: duckdb_extensions.import_extension(extension, con=duck)
duck.execute(f"""CREATE SECRET (TYPE s3, KEY_ID '{store["access_key"]}', SECRET '{store["secret_key"]}',
                                ENDPOINT '{store["endpoint"].split("//")[1]}', USE_SSL false, URL_STYLE 'path');
                 ATTACH 'postgres' AS lake (TYPE iceberg, ENDPOINT '{s["catalog_url"]}', TOKEN '{s["catalog_token"]}')""")
postgres = psycopg.connect(s["oltp_url"], autocommit=True)
time.sleep(1)
then = postgres.execute("SELECT (now() AT TIME ZONE 'UTC')::text").fetchone()[0]
def count():
    try: return duck.execute(f"SELECT count(*) FROM lake.public.booking AT (TIMESTAMP => TIMESTAMP '{then}')").fetchone()[0]
    except duckdb.Error as error: return f"refused: {error}"
print(f"at {then}, asked at once: {count()}")
time.sleep(1); postgres.execute("INSERT INTO booking VALUES (11)")
if subprocess.run([binary, "checkpoint", "--dir", f"{directory}/c"], capture_output=True).returncode: sys.exit(2)
answer = count(); is_wrong = isinstance(answer, int) and answer != 10
print(f"{'BAD: ' * is_wrong}at {then}, asked after the next cut: {answer}")
sys.exit(is_wrong)
PYTHON
exit $?
