"""How long DuckDB and pyiceberg take to read two tables just after a commit, and what that costs the query node.

Usage: other_engines.py STATUS_JSON ROWS CHANGES_PER_SECOND READS [duckdb] [pyiceberg]

The tables are made if they are missing, with a tenth of the rows as accounts. Each change updates an account, of which a few are far
busier than the rest, or adds a row to the ledger. Their sums are equal at every position, and each answer is checked for that.
"""

import json
import os
import statistics
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

import duckdb
import duckdb_extensions  # type: ignore[import-untyped]
import psycopg
import pyarrow.compute  # type: ignore[import-untyped]
import requests
from pyiceberg.catalog.rest import RestCatalog

STATUS = json.loads(Path(sys.argv[1]).read_text())
ROWS, RATE, READS = map(int, sys.argv[2:5])
STORE, NODE = STATUS["store"], next(it for it in STATUS["nodes"] if it["role"] == "query")
COMMITS_PER_SECOND = 20

SETUP = f"""
    CREATE TABLE IF NOT EXISTS account WITH (fillfactor = 70) AS SELECT n::bigint AS id, 9::bigint AS balance FROM generate_series(1, {ROWS // 10}) n;
    CREATE UNIQUE INDEX IF NOT EXISTS account_id ON account (id);
    CREATE TABLE IF NOT EXISTS ledger AS SELECT n::bigint % 1000 AS account, 1::bigint AS amount, md5(n::text) AS reference, now() AS at
        FROM generate_series(1, {ROWS // 10 * 9}) n;
    CREATE TABLE IF NOT EXISTS mark AS SELECT 0::bigint AS n"""
CHANGES = f"""
    WITH paid AS (UPDATE account SET balance = balance + 7
        WHERE id = ANY (ARRAY(SELECT 1 + floor(random() ^ 2 * {ROWS // 10})::bigint FROM generate_series(1, {RATE // 2 // COMMITS_PER_SECOND}))) RETURNING id)
    INSERT INTO ledger SELECT id, 7, md5(id::text), now() FROM paid"""
COLUMNS = {"account": "balance", "ledger": "amount", "mark": "n"}


def by_duckdb() -> Callable[[], list[int]]:
    duck = duckdb.connect(config={"extension_directory": tempfile.mkdtemp(), "threads": 4})
    for extension in ["httpfs", "avro", "iceberg"]:
        duckdb_extensions.import_extension(extension, con=duck)
    duck.execute(f"""
        CREATE SECRET (TYPE s3, KEY_ID '{STORE["access_key"]}', SECRET '{STORE["secret_key"]}',
            ENDPOINT '{STORE["endpoint"].removeprefix("http://")}', USE_SSL false, URL_STYLE 'path');
        ATTACH 'postgres' AS lake (TYPE iceberg, ENDPOINT '{STATUS["catalog_url"]}', TOKEN '{STATUS["catalog_token"]}')""")
    sums = ", ".join(f"(SELECT sum({column}) FROM lake.public.{table})" for table, column in COLUMNS.items())
    return lambda: list(duck.execute(f"SELECT {sums}").fetchall()[0])


def by_pyiceberg() -> Callable[[], list[int]]:
    def read() -> list[int]:
        keys = {"s3.access-key-id": STORE["access_key"], "s3.secret-access-key": STORE["secret_key"]}
        catalog = RestCatalog("lake", uri=STATUS["catalog_url"], token=STATUS["catalog_token"], warehouse="postgres@now", **keys)
        scans = [catalog.load_table(f"public.{table}").scan(selected_fields=(column,)) for table, column in COLUMNS.items()]
        return [pyarrow.compute.sum(scan.to_arrow()[0]).as_py() for scan in scans]

    return read


def change(done: list[int]) -> None:
    with psycopg.connect(STATUS["oltp_url"], autocommit=True) as postgres:
        began = time.monotonic()
        while RATE:
            done.append(2 * postgres.execute(CHANGES).rowcount)
            time.sleep(max(0, began + len(done) / COMMITS_PER_SECOND - time.monotonic()))


def node_seconds() -> float:
    fields = Path(f"/proc/{NODE['pids'][0]}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def metric(name: str) -> float:
    lines = requests.get(NODE["metrics_url"]).text.splitlines()
    return next((float(line.split()[1]) for line in lines if line.startswith(f"{name} ")), 0)


def main() -> None:
    postgres = psycopg.connect(STATUS["oltp_url"], autocommit=True)
    postgres.execute(SETUP)
    done: list[int] = []
    threading.Thread(target=change, args=[done], daemon=True).start()
    began, cpu = time.monotonic(), node_seconds()
    time.sleep(5 * bool(RATE))
    idle_cores = (node_seconds() - cpu) / (time.monotonic() - began)
    for engine in sys.argv[5:]:
        read, times, tails, stale = {"duckdb": by_duckdb, "pyiceberg": by_pyiceberg}[engine](), [], [], 0
        began, cpu, changes = time.monotonic(), node_seconds(), sum(done)
        for _ in range(READS):
            ((last,),) = postgres.execute("UPDATE mark SET n = n + 1 RETURNING n").fetchall()
            start = time.monotonic()
            balance, amount, mark = read()
            times.append(time.monotonic() - start)
            tails.append(metric("tidemark_query_tail_rows"))
            assert balance == amount, (balance, amount)
            stale += mark < last
        seconds = time.monotonic() - began
        print(
            f"{engine}: {stale} of {READS} stale; first {times[0]:.2f} s, median {statistics.median(times):.2f}, worst {max(times):.2f};",
            f"node {(node_seconds() - cpu - idle_cores * seconds) / READS * 1000:.0f} ms a read, beside {idle_cores:.2f} cores;",
            f"{(sum(done) - changes) / seconds:.0f} changes a second, tails up to {max(tails):.0f} rows;",
            f"{metric('tidemark_lake_made_bytes') / 1e6:.0f} MB made, {metric('process_resident_memory_bytes') / 1e6:.0f} MB resident",
            flush=True,
        )


main()
