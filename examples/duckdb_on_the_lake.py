"""Reads the bookings with DuckDB, as an Iceberg table that has the last commit."""

import json
import sys
import tempfile

import duckdb
import duckdb_extensions

with open(sys.argv[1]) as status:
    cluster = json.load(status)

with tempfile.TemporaryDirectory() as extensions:
    duck = duckdb.connect(config={"extension_directory": extensions})
    # From Python packages, so that it works offline. DuckDB would otherwise download them itself.
    for extension in ["httpfs", "avro", "iceberg"]:
        duckdb_extensions.import_extension(extension, con=duck)

    duck.sql(f"""
        ATTACH 'postgres' AS lake (TYPE iceberg, ENDPOINT '{cluster["catalog_url"]}',
                                   TOKEN '{cluster["catalog_token"]}')""")
    totals = "SELECT sailing, sum(containers) FROM lake.public.booking GROUP BY 1 ORDER BY 1"
    for sailing, containers in duck.sql(totals).fetchall():
        print(f"Sailing {sailing} has {containers} containers.")
