#!/bin/bash
# Bug: W68
# State: mended
# W68. Equal jsonb, range, composite and network values have different texts, and are served under their own names. An error is right.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" <<'SQL' || exit 2
CREATE TYPE pair AS (a numeric, b text);
CREATE TABLE t AS SELECT j::jsonb, r::numrange, p::pair, d::daterange, m::macaddr, i::interval FROM (VALUES
  ('{"kg":1.0}', '[1.0,2)', '(1.0,a)', '[2026-01-01,2026-01-31]', '08:00:2B:01:02:03', '1 day'),
  ('{"kg":1}', '[1,2)', '(1,a)', '[2026-01-01,2026-01-31]', '08:00:2B:01:02:03', '24 hours')) v (j, r, p, d, m, i);
SQL
tm checkpoint >/dev/null && tm status --json >"$DIR/status.json" || exit 2
"$PY" - "$DIR" <<'PYTHON'
import json, sys, traceback
CONTROLS = ["SELECT count(*) FROM t", "SELECT count(DISTINCT i) FROM t"]
QUERIES = [f"SELECT count(DISTINCT {it}) FROM t" for it in "jrp"] + [f"SELECT count(*) FROM t WHERE {it}" for it in
    ["""j = '{"kg":1}'""", "d = '[2026-01-01,2026-01-31]'", "m = '08:00:2B:01:02:03'"]]
try:
    import duckdb, duckdb_extensions, psycopg
    s = json.load(open(f"{sys.argv[1]}/status.json")); store, failed = s["store"], False
    postgres = psycopg.connect(s["oltp_url"], autocommit=True)
    duck = duckdb.connect(config={"extension_directory": f"{sys.argv[1]}/duckdb"})
    for extension in ["httpfs", "avro", "iceberg"]: duckdb_extensions.import_extension(extension, con=duck)
    duck.execute(f"""CREATE SECRET (TYPE s3, KEY_ID '{store["access_key"]}', SECRET '{store["secret_key"]}',
                     ENDPOINT '{store["endpoint"].split("//")[1]}', USE_SSL false, URL_STYLE 'path');
                     ATTACH 'postgres' AS lake (TYPE iceberg, ENDPOINT '{s["catalog_url"]}', TOKEN '{s["catalog_token"]}'); USE lake.public""")
    for sql in CONTROLS + QUERIES:
        expected = postgres.execute(sql).fetchall()
        try: found = duck.execute(sql).fetchall()
        except duckdb.BinderException: print(f"refused: {sql}"); continue
        print(f"{'BAD: ' * (found != expected)}{sql}: PostgreSQL {expected}, DuckDB {found}")
        if found != expected and sql in CONTROLS: sys.exit(2)
        failed |= found != expected
    sys.exit(int(failed))
except Exception: traceback.print_exc(); sys.exit(2)
PYTHON
exit $?
