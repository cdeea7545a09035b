"""TPC-H, TPC-DS, ordinary queries of Kestrel's tables and untuned ones of others, on a query node and in DuckDB, in turn.

Each suite gets a cluster in DIR, unless it has one. Its rows are loaded and put in files, and then one in a hundred
is written anew. DuckDB reads the same rows from plain Parquet, and from its own tables in memory. No totals are kept,
and every answer is compared with DuckDB's. Both use all the cores that they are given, so choose those with `taskset`.
"""

import argparse
import importlib
import json
import math
import os
import re
import shutil
import statistics
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from decimal import Decimal
from pathlib import Path
from typing import Any, NamedTuple

import duckdb
import psycopg

BENCH = Path(__file__).parents[3] / "bench"
LOAD_ROWS = 500_000
OWN_SUITES = ("ordinary", "untuned")
POSTGRESQL_TYPES = {"DOUBLE": "float8", "JSON": "jsonb"}
Rows = list[tuple[Any, ...]]


class Times(NamedTuple):
    wall: float
    cpu: float


# For each query and engine, its runs in order.
Results = dict[str, dict[str, list[Times]]]


class Suite:
    def __init__(self, options: argparse.Namespace, spec: str) -> None:
        self.options, (self.name, self.scale) = options, spec.split("=")
        self.home = Path(options.dir, f"{self.name}-{self.scale}")

    def tidemark(self, *arguments: str) -> bytes:
        return subprocess.check_output([self.options.tidemark, *arguments, "--dir", self.home / "cluster"])

    def connect(self, endpoint: str) -> psycopg.Connection:
        url = json.loads(self.tidemark("status", "--json"))[endpoint]
        return psycopg.connect(url, autocommit=True, prepare_threshold=None)

    def analyst(self) -> psycopg.Connection:
        session = self.connect("olap_url")
        session.execute("""SET tidemark.keep_totals = off; SET tidemark.max_wait = '5min'; SET TimeZone = 'UTC';
                           SET statement_timeout = '5min'""")
        return session

    def duck(self) -> duckdb.DuckDBPyConnection:
        duck = duckdb.connect(config={"threads": len(os.sched_getaffinity(0))})
        if self.name not in OWN_SUITES:
            package = Path(importlib.import_module(f"duckdb_extension_{self.name}").__path__[0])
            duck.execute(f"LOAD '{next(package.rglob('*.duckdb_extension'))}'")
        return duck.execute("""SET parquet_metadata_cache = true; SET enable_progress_bar = false; SET TimeZone = 'UTC';
                               SET default_null_order = 'nulls_last_on_asc_first_on_desc'""")

    def generate(self) -> None:
        """The scale of the untuned suite is in millions of shipments."""
        with self.duck() as duck:
            if self.name == "untuned":
                tables = (BENCH / "suites/untuned_tables.sql").read_text()
                duck.execute(tables.replace(":rows", str(int(float(self.scale) * 1e6))))
            else:
                duck.execute(f"CALL {'dbgen' if self.name == 'tpch' else 'dsdgen'}(sf = {self.scale})")
            for (table,) in duck.execute("SHOW TABLES").fetchall():
                duck.execute(f"COPY {table} TO '{self.home / table}.parquet'")

    def load_generated(self) -> None:
        if not any(self.home.glob("*.parquet")):
            self.generate()
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(self.copy_in, sorted(self.home.glob("*.parquet"), key=os.path.getsize, reverse=True)))

    def copy_in(self, file: Path) -> None:
        """By one writer, so that the rows keep their order."""
        duck, csv = duckdb.connect(), file.with_suffix(".csv")
        with self.connect("oltp_url") as rows:
            described = duck.execute(f"DESCRIBE FROM '{file}'").fetchall()
            columns = ", ".join(f"{name} {POSTGRESQL_TYPES.get(kind, kind)}" for name, kind, *_ in described)
            rows.execute(f"CREATE TABLE {file.stem} ({columns})")
            for first in range(0, duck.execute(f"SELECT count(*) FROM '{file}'").fetchall()[0][0], LOAD_ROWS):
                duck.execute(f"""COPY (SELECT * FROM '{file}' WHERE file_row_number >= {first}
                                       AND file_row_number < {first + LOAD_ROWS}) TO '{csv}' (HEADER false)""")
                with rows.cursor().copy(f"COPY {file.stem} FROM STDIN (FORMAT csv)") as copy:
                    copy.write(csv.read_bytes())
                csv.unlink()

    def load_kestrel(self) -> None:
        """The scale is in millions of bookings."""
        schema = (BENCH / "kestrel/schema.sql").read_text().split("ALTER TABLE booking")[0]
        declared = """SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute
                      WHERE attrelid = %s::regclass AND attnum > 0 ORDER BY attnum"""
        with self.connect("oltp_url") as rows:
            rows.execute(schema.replace(":bookings", str(int(float(self.scale) * 1e6))))
            for table in ("customer", "sailing", "booking"):
                csv = self.home / f"{table}.csv"
                with csv.open("wb") as file, rows.cursor().copy(f"COPY {table} TO STDOUT (FORMAT csv)") as lines:
                    file.writelines(lines)
                columns: dict[str, str] = dict(rows.execute(declared, [table]).fetchall())
                duckdb.execute(f"""COPY (FROM read_csv('{csv}', header = false, columns = {columns}))
                                   TO '{self.home / table}.parquet'""")
                csv.unlink()

    def start(self) -> None:
        is_new = not (self.home / "cluster").exists()
        self.home.mkdir(parents=True, exist_ok=True)
        sizes = ["--retention", "20s", "--primary-cache", "500MB", "--query-memory", self.options.query_memory]
        # Only query nodes are measured, and copies of the others would double the disk that it takes.
        single = ["--safekeepers", "1", "--replicas", "1", "--primaries", "1"] if is_new else []
        engine = ["--query-nodes", "1", "--set", "tidemark.fallback=off"]
        self.tidemark("up", "--detach", "--port", self.options.port, *engine, *sizes, *single)
        if not is_new:
            return
        self.load_kestrel() if self.name == "ordinary" else self.load_generated()
        self.tidemark("checkpoint", "--compact")
        with self.connect("oltp_url") as rows:
            for file in self.home.glob("*.parquet"):
                first = duckdb.execute(f"DESCRIBE FROM '{file}'").fetchall()[0][0]
                rows.execute(f"UPDATE {file.stem} SET {first} = {first} WHERE random() < 0.01")

    @contextmanager
    def running(self) -> Iterator[None]:
        try:
            self.start()
            yield
        finally:
            self.tidemark("down", "--now")
            if not self.options.keep:
                shutil.rmtree(self.home)

    def queries(self) -> list[tuple[str, str]]:
        if self.name in OWN_SUITES:
            found = re.findall(r"-- (\w+)\n(.*?);", (BENCH / f"suites/{self.name}.sql").read_text(), re.DOTALL)
        else:
            found = self.duck().execute(f"SELECT query_nr::text, query FROM {self.name}_queries()").fetchall()
        return [it for it in found if not self.options.only or it[0] in self.options.only.split(",")]

    def of_row_store(self, sql: str) -> Rows:
        """The last word where DuckDB differs, as it does when its floats rank two equal ratios apart."""
        with self.connect("oltp_url") as rows:
            rows.execute("ANALYZE; SET statement_timeout = '10min'")
            return rows.execute(sql).fetchall()

    def measure(self) -> tuple[Results, list[str]]:
        """Also gives the queries that failed or gave another answer."""
        nodes = json.loads(self.tidemark("status", "--json"))["nodes"]
        (pid,) = [node["pids"][0] for node in nodes if node["role"] == "query"]
        ours, parquet, own = self.analyst(), self.duck(), self.duck()
        for file in self.home.glob("*.parquet"):
            parquet.execute(f"CREATE VIEW {file.stem} AS FROM '{file}'")
            own.execute(f"CREATE TABLE {file.stem} AS FROM '{file}'")
        engines: dict[str, tuple[Any, Callable[[], float]]] = {
            "Tidemark": (ours, lambda: time.clock_gettime(~pid << 3 | 2)),
            "Parquet": (parquet, time.process_time),
            "own tables": (own, time.process_time),
        }
        results: Results = {}
        bad = []
        print(f"\n{self.home.name}, ms of wall/CPU: {', '.join(engines)}, Tidemark's first run")
        for name, sql in self.queries():
            runs: dict[str, list[Times]] = {engine: [] for engine in engines}
            answers = []
            try:
                for engine in [*engines] * (1 + self.options.repeats):
                    session, cpu = engines[engine]
                    before = Times(time.perf_counter(), cpu())
                    answers.append(session.execute(sql).fetchall())
                    runs[engine].append(Times(time.perf_counter() - before.wall, cpu() - before.cpu))
            except psycopg.Error as error:
                print(name, "failed:", error)
                bad.append(name)
                continue
            results[name] = runs
            if not all(agree(it, answers[-1]) or it == self.of_row_store(sql) for it in answers[:: len(engines)]):
                bad.append(name)
            shown = [*map(repeated, runs.values()), runs["Tidemark"][0]]
            print(name, *(f"{it.wall * 1e3:.0f}/{it.cpu * 1e3:.0f}" for it in shown), sep="\t", flush=True)
        return results, bad


def agree(ours: Rows, theirs: Rows) -> bool:
    """In order, or as bags. DuckDB divides in floats, so numbers may differ in the ninth digit."""
    number = (int, float, Decimal)

    def is_same(a: object, b: object) -> bool:
        if isinstance(a, number) and isinstance(b, number):
            return math.isclose(a, b, rel_tol=1e-9, abs_tol=1e-9)
        return a == b

    def key(row: tuple[Any, ...]) -> list[str]:
        return [f"{float(it):.7g}" if isinstance(it, number) else str(it) for it in row]

    def are_same(a: Rows, b: Rows) -> bool:
        return all(all(map(is_same, x, y)) for x, y in zip(a, b, strict=True))

    if len(ours) != len(theirs):
        return False
    return are_same(ours, theirs) or are_same(sorted(ours, key=key), sorted(theirs, key=key))


def first(runs: list[Times]) -> Times:
    return runs[0]


def repeated(runs: list[Times]) -> Times:
    return Times(statistics.median(it.wall for it in runs[1:]), statistics.median(it.cpu for it in runs[1:]))


def summary(suite: str, results: Results) -> list[str]:
    lines = []
    for peer, pick in (("Parquet", first), ("Parquet", repeated), ("own tables", repeated)):
        for at, clock in enumerate(Times._fields):
            ours, theirs = ([pick(runs[it])[at] for runs in results.values()] for it in ("Tidemark", peer))
            ratios = {name: a / b for name, a, b in zip(results, ours, theirs, strict=True)}
            worst = sorted(ratios.items(), key=lambda it: -it[1])[:3]
            lines.append(
                f"{suite} {pick.__name__} {clock} on {peer}: {statistics.geometric_mean(ratios.values()):.2f}; "
                f"{sum(ours):.1f}/{sum(theirs):.1f} s; {sum(it > 2 for it in ratios.values())}; "
                + ", ".join(f"{name} {ratio:.1f}" for name, ratio in worst)
            )
    return lines


def arguments(description: str, suites: list[str]) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("tidemark")
    parser.add_argument("dir")
    parser.add_argument("suites", nargs="*", default=suites, metavar="SUITE=SCALE")
    parser.add_argument("--only", help="these queries, with commas between them")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--query-memory", default="16GiB")
    parser.add_argument("--port", default="7400")
    parser.add_argument("--keep", action="store_true", help="leave each suite's files for the next run")
    return parser


def main() -> None:
    options = arguments(__doc__, ["tpch=10", "tpcds=3", "ordinary=10", "untuned=4"]).parse_intermixed_args()
    lines, bad = ["\nTidemark over DuckDB: geometric mean; totals; queries over twice; the worst"], []
    for suite in (Suite(options, spec) for spec in options.suites):
        with suite.running():
            results, wrong = suite.measure()
        lines += summary(suite.home.name, results)
        bad += [f"{suite.name} {name}" for name in wrong]
    print(*lines, sep="\n")
    sys.exit(f"Failed, or a wrong answer: {', '.join(bad)}" if bad else 0)


if __name__ == "__main__":
    main()
