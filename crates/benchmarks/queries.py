"""The CPU time of each of Kestrel's queries, on a query node and in DuckDB over the same rows as plain Parquet.

Usage: queries.py TIDEMARK DIR [BOOKINGS]

It makes the cluster in DIR, or goes on with the one that is there. A million bookings are from the last
minute, as at the peak rate, one in twenty is cancelled, and the clock stands still.
"""

import json
import os
import random
import re
import statistics
import subprocess
import sys
import time
from pathlib import Path

import duckdb
import psycopg

TIDEMARK, DIR = sys.argv[1:3]
BOOKINGS = int(sys.argv[3]) if len(sys.argv) > 3 else 20_000_000
RECENT, LOAD_ROWS = 1_000_000, 1_000_000
NOW = "timestamptz '2027-01-04 12:00:00+00'"
QUERIES_A_SECOND, ROUNDS, RUNS = 30, 3, 20
SQL = Path(__file__).parents[2] / "bench/kestrel"
TABLES = ["customer", "sailing", "price", "booking"]

BOOK = f"""
    INSERT INTO booking (sailing_id, customer_id, equipment, teu, amount, created_at)
    SELECT floor(20 * 2501 ^ random()) - 19, 1 + floor(random() * 100000), 1 + n %% 4, 1 + floor(random() * 4),
           500 + random() * 19500, {NOW} - CASE WHEN age < {RECENT} THEN interval '1 minute' * (age / {RECENT})
                                               ELSE interval '180 days' * (age / {BOOKINGS - RECENT} - {RECENT / (BOOKINGS - RECENT)}) + '1 minute' END
    FROM generate_series(%s::bigint, %s::bigint) n, LATERAL (SELECT {BOOKINGS} - n::float8) _ (age)"""
CANCEL = """
    UPDATE booking SET status = 'cancelled', cancelled_at = created_at WHERE random() < 0.05;
    UPDATE sailing SET booked_teu = sold.teu
    FROM (SELECT sailing_id, sum(teu) AS teu FROM booking WHERE status = 'booked' GROUP BY 1) sold
    WHERE sold.sailing_id = sailing.id"""


def tidemark(*arguments):
    return subprocess.check_output([TIDEMARK, *arguments, "--dir", DIR], stderr=subprocess.DEVNULL)


def load(url):
    with psycopg.connect(url, autocommit=True) as rows:
        if rows.execute("SELECT to_regclass('booking')").fetchone()[0]:
            return
        rows.execute((SQL / "schema.sql").read_text().split("INSERT INTO booking")[0])
        for first in range(1, BOOKINGS, LOAD_ROWS):
            rows.execute(BOOK, [first, first + LOAD_ROWS - 1])
        tidemark("checkpoint")
        rows.execute(CANCEL)
        tidemark("checkpoint")


def copy_to_parquet(url):
    duck = duckdb.connect()
    with psycopg.connect(url, autocommit=True) as rows:
        for table in TABLES:
            parquet, csv = Path(DIR, f"{table}.parquet"), Path(DIR, f"{table}.csv")
            if not parquet.exists():
                with csv.open("wb") as file, rows.cursor().copy(f"COPY {table} TO STDOUT (FORMAT csv)") as lines:
                    file.writelines(lines)
                declared = "SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = %s::regclass AND attnum > 0 ORDER BY attnum"
                columns = dict(rows.execute(declared, [table]).fetchall())
                duck.sql(f"COPY (FROM read_csv('{csv}', header = false, columns = {columns})) TO '{parquet}'")
                csv.unlink()
            duck.sql(f"CREATE VIEW {table} AS FROM '{parquet}'")
    return duck


def cpu_seconds(pid):
    tasks = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(task.read_text().split()[0]) for task in tasks) / 1e9


def measure(engine, pid, query):
    """Milliseconds of CPU and of waiting, for one run."""
    cpu, began = cpu_seconds(pid), time.monotonic()
    for _ in range(RUNS):
        sailing, origin = int(20 * 2501 ** random.random()) - 19, random.randrange(61)
        text = query.replace(":sailing", str(sailing)).replace(":origin", f"'P{origin}'").replace("now()", NOW)
        engine.execute(text).fetchall()
    return 1000 * (cpu_seconds(pid) - cpu) / RUNS, 1000 * (time.monotonic() - began) / RUNS


def main():
    if not Path(DIR).exists():
        tidemark("up", "--detach", "--retention", "20s", "--primary-cache", "1GB", "--port", os.environ.get("PORT", "7400"))
    status = json.loads(tidemark("status", "--json"))
    load(status["oltp_url"])
    (node,) = [node["pids"][0] for node in status["nodes"] if node["role"] == "query"]
    ours = psycopg.connect(status["olap_url"], autocommit=True, prepare_threshold=None)
    ours.execute("SET tidemark.max_wait = '5min'")
    engines = [(ours, node), (copy_to_parquet(status["oltp_url"]), os.getpid())]

    print("| Query | CPU ms | DuckDB's | Elapsed ms | DuckDB's |\n|---|---|---|---|---|")
    cores = [0, 0]
    for name, share, query in re.findall(r"-- (\w+) (\d+)%.*?\n(.*?);", (SQL / "queries.sql").read_text(), re.S):
        rounds = [[measure(*engine, query) for engine in engines] for _ in range(ROUNDS)]
        cells = [sorted(one[engine][figure] for one in rounds) for figure in (0, 1) for engine in (0, 1)]
        print(f"| {name} |", " | ".join(f"{it[ROUNDS // 2]:.1f} ({it[0]:.0f} to {it[-1]:.0f})" for it in cells), "|", flush=True)
        cores = [sum + statistics.median(it) * int(share) * QUERIES_A_SECOND / 1e5 for sum, it in zip(cores, cells)]
    print(f"\n{QUERIES_A_SECOND} queries a second take {cores[0]:.2f} cores, and in DuckDB {cores[1]:.2f}.")


main()
