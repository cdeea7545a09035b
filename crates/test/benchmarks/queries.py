"""The CPU time of each of Kestrel's queries, on a query node and in DuckDB over the same rows as plain Parquet.

Usage: queries.py TIDEMARK DIR [BOOKINGS [live]]

It makes a cluster in DIR. A million bookings are from the last minute, as at the peak rate, one in twenty is
cancelled, and the clock stands still. Then five minutes of that rate are added with the store stalled, and the
queries are run over that tail, and again once it is in files. No totals are kept in these comparisons.

With `live`, the clock runs instead. Bookings and cancellations come at the peak rate, and the queries at theirs,
first with no totals kept and then with them. It gives all the CPU that the node uses, and checks the answers.
"""

import json
import os
import random
import re
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import psycopg

TIDEMARK, DIR = sys.argv[1:3]
BOOKINGS = int(sys.argv[3]) if len(sys.argv) > 3 else 20_000_000
RECENT, LOAD_ROWS = 1_000_000, 1_000_000
NOW = "timestamptz '2027-01-04 12:00:00+00'"
QUERIES_A_SECOND, ROUNDS, RUNS = 30, 3, 20
STALL_SECONDS, BOOKINGS_A_SECOND, CANCELS_A_SECOND = 300, 20_000, 4_000
SQL = Path(__file__).parents[3] / "bench/kestrel"
WARMING_SECONDS, LIVE_SECONDS, WRITES_A_SECOND, ANALYSTS = 10, 30, 4, 30
TABLES = ["customer", "sailing", "price", "booking"]

BOOK = """
    INSERT INTO booking (sailing_id, customer_id, equipment, teu, amount, created_at)
    SELECT floor(20 * 2501 ^ random()) - 19, 1 + floor(random() * 100000), 1 + n %% 4, 1 + floor(random() * 4),
           500 + random() * 19500, """
BOOK_EARLIER = f"""{BOOK} {NOW} - interval '1 minute' * least(age / {RECENT}, 1)
        - interval '180 days' * greatest((age - {RECENT}) / {BOOKINGS - RECENT}, 0)
    FROM generate_series(%s::bigint, %s::bigint) n, LATERAL (SELECT {BOOKINGS} - n::float8) _ (age)"""
BOOK_LATER = f"""{BOOK} {NOW} + interval '1 second' * (%s + n / {BOOKINGS_A_SECOND}.0)
    FROM generate_series(1, {BOOKINGS_A_SECOND}) n"""
CANCEL = "UPDATE booking SET status = 'cancelled', cancelled_at = created_at WHERE random() < %s"
SETTLE = """
    UPDATE sailing SET booked_teu = sold.teu
    FROM (SELECT sailing_id, sum(teu) AS teu FROM booking WHERE status = 'booked' GROUP BY 1) sold
    WHERE sold.sailing_id = sailing.id"""

# Kestrel's bookings and cancellations of one moment, in one transaction. Four in five cancel a recent booking.
LIVE = f"""
    WITH booked AS ({BOOK} {NOW} + interval '1 second' * %s
                    FROM generate_series(1, {BOOKINGS_A_SECOND // WRITES_A_SECOND}) n RETURNING sailing_id, teu),
    changed AS (
        UPDATE booking SET status = CASE status WHEN 'booked' THEN 'cancelled' ELSE 'booked' END,
                           cancelled_at = CASE status WHEN 'booked' THEN created_at END
        WHERE ctid = ANY (ARRAY(
            SELECT format('(%%s,%%s)', floor(pages - random() * CASE n %% 5 WHEN 0 THEN pages ELSE 3000 END), 1 + n %% 70)::tid
            FROM generate_series(1, {CANCELS_A_SECOND // WRITES_A_SECOND}) n, (SELECT pg_relation_size('booking') / 8192) _ (pages)))
        RETURNING sailing_id, CASE status WHEN 'booked' THEN teu ELSE -teu END),
    repriced AS (UPDATE price SET amount = 500 + random() * 4500 WHERE sailing_id = ANY (%s))
    UPDATE sailing SET booked_teu = booked_teu + sold.teu
    FROM (SELECT sailing_id, sum(teu) AS teu FROM (TABLE booked UNION ALL TABLE changed) _ GROUP BY 1) sold
    WHERE sold.sailing_id = sailing.id"""
QUERIES = re.findall(r"-- (\w+) (\d+)%.*?\n(.*?);", (SQL / "queries.sql").read_text(), re.DOTALL)


def tidemark(*arguments):
    return subprocess.check_output([TIDEMARK, *arguments, "--dir", DIR], stderr=subprocess.DEVNULL)


def load(url):
    with psycopg.connect(url, autocommit=True) as rows:
        if rows.execute("SELECT to_regclass('booking')").fetchone()[0]:
            return
        rows.execute((SQL / "schema.sql").read_text().split("INSERT INTO booking")[0])
        for first in range(1, BOOKINGS, LOAD_ROWS):
            rows.execute(BOOK_EARLIER, [first, first + LOAD_ROWS - 1])
        tidemark("checkpoint")
        rows.execute(CANCEL, [0.05])
        rows.execute(SETTLE)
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
    """By the process's own clock, which also counts the threads that have ended."""
    return time.clock_gettime(~pid << 3 | 2)


def draw_sailing():
    return int(20 * 2501 ** random.random()) - 19


def drawn(query):
    return query.replace(":sailing", str(draw_sailing())).replace(":origin", f"'P{random.randrange(61)}'")


def analyst(url, keeps_totals):
    session = psycopg.connect(url, autocommit=True, prepare_threshold=None)
    session.execute("SET tidemark.max_wait = '5min'")
    if not keeps_totals and session.execute("SHOW ALL").fetchall().count(("tidemark.keep_totals", "on", "")):
        session.execute("SET tidemark.keep_totals = off")
    return session


def measure(engine, pid, query):
    """Milliseconds of CPU and of waiting, for one run."""
    cpu, began = cpu_seconds(pid), time.monotonic()
    for _ in range(RUNS):
        engine.execute(drawn(query)).fetchall()
    return 1000 * (cpu_seconds(pid) - cpu) / RUNS, 1000 * (time.monotonic() - began) / RUNS


def compare(names, engines, now):
    """Prints each query's figures for the engines, which take turns."""
    print(f"\n| Query | CPU ms: {' | '.join(names)} | Elapsed ms: {' | '.join(names)} |\n|---|" + "---|---|" * len(names))
    cores = [0] * len(names)
    for name, share, query in QUERIES:
        rounds = [[measure(*engine, query.replace("now()", now)) for engine in engines] for _ in range(ROUNDS)]
        cells = [sorted(one[engine][figure] for one in rounds) for figure in (0, 1) for engine in range(len(names))]
        print(f"| {name} |", " | ".join(f"{it[ROUNDS // 2]:.1f} ({it[0]:.0f} to {it[-1]:.0f})" for it in cells), "|", flush=True)
        cores = [sum + statistics.median(it) * int(share) * QUERIES_A_SECOND / 1e5 for sum, it in zip(cores, cells)]
    resident = re.search(r"VmRSS:\s*(\d+)", Path(f"/proc/{engines[0][1]}/status").read_text())[1]
    print(f"\nCores for {QUERIES_A_SECOND} queries a second:", *(f"{it:.2f}" for it in cores), f"The node has {int(resident) >> 10} MiB.")


def live(status, node):
    """Prints the node's cores under the mix, and then the CPU of each query by itself, beside the same writes."""
    began, is_over, writes = time.monotonic(), False, 0

    def at_this_moment(query):
        return drawn(query).replace("now()", f"({NOW} + interval '{time.monotonic() - began:.3f} seconds')")

    def write():
        nonlocal writes
        with psycopg.connect(status["oltp_url"], autocommit=True, prepare_threshold=None) as rows:
            while not is_over:
                rows.execute(LIVE, [time.monotonic() - began, [draw_sailing() for _ in range(250)]])
                writes += 1
                time.sleep(max(0, began + writes / WRITES_A_SECOND - time.monotonic()))

    def ask(session, name, query):
        start = time.monotonic()
        answer = session.execute(at_this_moment(query)).fetchall()
        assert name != "audit" or not answer, answer[:3]
        return name, time.monotonic() - start

    def mix(sessions, seconds):
        """The cores, and each query's time."""
        deck = [(name, query) for name, share, query in QUERIES for _ in range(int(share))]
        deck = [it for _ in range(seconds * QUERIES_A_SECOND // 100) for it in random.sample(deck, 100)]
        cpu, start, asked = cpu_seconds(node), time.monotonic(), []
        for number, query in enumerate(deck):
            time.sleep(max(0, start + number / QUERIES_A_SECOND - time.monotonic()))
            asked.append(pool.submit(ask, sessions[number % ANALYSTS], *query))
        times = [it.result() for it in asked]
        return (cpu_seconds(node) - cpu) / (time.monotonic() - start), times

    def alone(session, name, query):
        """Milliseconds of CPU, which include those of following the writes meanwhile."""
        spent = []
        for _ in range(7):
            time.sleep(0.1)
            cpu = cpu_seconds(node)
            ask(session, name, query)
            spent.append(1000 * (cpu_seconds(node) - cpu))
        return statistics.median(spent)

    with ThreadPoolExecutor(ANALYSTS + 1) as pool:
        writer = pool.submit(write)
        try:
            for keeps_totals in (False, True):
                sessions = [analyst(status["olap_url"], keeps_totals) for _ in range(ANALYSTS)]
                mix(sessions, WARMING_SECONDS)
                cores, times = mix(sessions, LIVE_SECONDS)
                print(f"\n| Totals {'kept' if keeps_totals else 'not kept'} | CPU ms | Median ms | Longest ms |\n|---|---|---|---|")
                for name, _, query in QUERIES:
                    own = [1000 * seconds for it, seconds in times if it == name]
                    print(f"| {name} | {alone(sessions[0], name, query):.1f} | {statistics.median(own):.0f} | {max(own):.0f} |")
                print(f"Cores for {QUERIES_A_SECOND} queries a second: {cores:.2f}", flush=True)
        finally:
            is_over = True
        writer.result()
    print(f"Bookings a second: {writes * BOOKINGS_A_SECOND / WRITES_A_SECOND / (time.monotonic() - began):.0f}")

    with psycopg.connect(status["oltp_url"], autocommit=True) as rows:
        for name, _, query in QUERIES:
            text = at_this_moment(query)
            assert sessions[0].execute(text).fetchall() == rows.execute(text).fetchall(), name
    print("Each query's answer equals the row store's.")


def main():
    if not Path(DIR).exists():
        options = ["--retention", "20s", "--primary-cache", "1GB", "--set", "tidemark.fallback=off"]
        tidemark("up", "--detach", *options, "--port", os.environ.get("PORT", "7400"))
    status = json.loads(tidemark("status", "--json"))
    load(status["oltp_url"])
    (node,) = [node["pids"][0] for node in status["nodes"] if node["role"] == "query"]
    if sys.argv[4:] == ["live"]:
        live(status, node)
        return
    ours = analyst(status["olap_url"], keeps_totals=False)
    compare(["Tidemark", "DuckDB"], [(ours, node), (copy_to_parquet(status["oltp_url"]), os.getpid())], NOW)

    tidemark("store-faults", "--stall")
    with psycopg.connect(status["oltp_url"], autocommit=True) as rows:
        for second in range(STALL_SECONDS):
            rows.execute(BOOK_LATER, [second])
        rows.execute(CANCEL, [CANCELS_A_SECOND * STALL_SECONDS / (BOOKINGS + BOOKINGS_A_SECOND * STALL_SECONDS)])
        rows.execute(SETTLE + "; UPDATE price SET revision = revision + 1")
    later = f"({NOW} + interval '{STALL_SECONDS} seconds')"
    ours.execute("SELECT")
    compare(["stalled"], [(ours, node)], later)
    tidemark("store-faults", "--clear")
    tidemark("checkpoint")
    while ("Tail Rows: 0 read, 0 pruned",) not in ours.execute("EXPLAIN TABLE booking").fetchall():
        time.sleep(1)
    compare(["in files"], [(ours, node)], later)


main()
