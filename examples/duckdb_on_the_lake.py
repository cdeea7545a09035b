"""Reads the bookings with DuckDB, straight from their Iceberg table in the bucket."""

import json
import sys
import tempfile

import duckdb
import duckdb_extensions

with open(sys.argv[1]) as status:
    cluster = json.load(status)
store = cluster["store"]
scheme, endpoint = store["endpoint"].split("://")

with tempfile.TemporaryDirectory() as extensions:
    duck = duckdb.connect(config={"extension_directory": extensions})
    # From Python packages, so that it works offline. DuckDB would otherwise download them itself.
    for extension in ["httpfs", "avro", "iceberg"]:
        duckdb_extensions.import_extension(extension, con=duck)

    duck.sql(f"""
        CREATE SECRET (TYPE s3, KEY_ID '{store["access_key"]}', SECRET '{store["secret_key"]}',
                       ENDPOINT '{endpoint}', USE_SSL {scheme == "https"}, URL_STYLE 'path');
        ATTACH 'postgres' AS lake (TYPE iceberg, ENDPOINT '{cluster["catalog_url"]}',
                                   TOKEN '{cluster["catalog_token"]}')""")
    totals = "SELECT sailing, sum(containers) FROM lake.public.booking GROUP BY 1 ORDER BY 1"
    for sailing, containers in duck.sql(totals).fetchall():
        print(f"Sailing {sailing} has {containers} containers.")
