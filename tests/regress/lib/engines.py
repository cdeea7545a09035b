"""Asks PostgreSQL and other engines the same, and says where they differ. An engine's error counts as right."""
import json
import os

import duckdb
import duckdb_extensions
import psycopg
from pyiceberg.catalog.rest import RestCatalog


class Engines:
    def __init__(self, status_file):
        with open(status_file) as file: s = self.status = json.load(file)
        store = s["store"]
        self.duck = duckdb.connect(config={"extension_directory": os.path.dirname(os.path.abspath(status_file)) + "/duckdb", "threads": 2})
        for extension in ["httpfs", "avro", "iceberg"]: duckdb_extensions.import_extension(extension, con=self.duck)
        self.duck.execute(f"""CREATE SECRET (TYPE s3, KEY_ID '{store["access_key"]}', SECRET '{store["secret_key"]}',
                                ENDPOINT '{store["endpoint"].split("//")[1]}', USE_SSL false, URL_STYLE 'path');
            ATTACH 'postgres' AS lake (TYPE iceberg, ENDPOINT '{s["catalog_url"]}', TOKEN '{s["catalog_token"]}'); USE lake.public""")
        keys = {"s3.access-key-id": store["access_key"], "s3.secret-access-key": store["secret_key"]}
        self.catalog = RestCatalog("lake", uri=s["catalog_url"], token=s["catalog_token"], warehouse="postgres", **keys)
        self.postgres, self.wrong = psycopg.connect(s["oltp_url"], autocommit=True), 0

    def compare(self, engine, sql, ask):
        right = self.postgres.execute(sql).fetchall()
        try: answer = ask()
        except Exception as error: return print(f"{engine} refuses: {sql}: {str(error)[:150]}")  # noqa: BLE001
        self.wrong += answer != right
        print(f"{'BAD: ' * (answer != right)}{sql}: PostgreSQL {right}, {engine} {answer}")
        return answer == right

    def duckdb(self, sql):
        return self.compare("DuckDB", sql, lambda: self.duck.execute(sql).fetchall())

    def pyiceberg(self, table, condition):
        scan = lambda: [(self.catalog.load_table(("public", table)).scan(row_filter=condition).to_arrow().num_rows,)]
        return self.compare("pyiceberg", f'SELECT count(*) FROM "{table}" WHERE {condition}', scan)
