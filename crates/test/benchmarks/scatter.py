"""The same queries on one query node and on several, each of which has as many cores to itself.

The tables are those of suites.py, with one row in a hundred written anew and no totals kept. Nodes are added to the
running cluster, and the session stays on the first. Every answer is compared with DuckDB's.
"""

import json
import os
import statistics
import sys
import time

import psycopg
from suites import Suite, agree, arguments


def add_nodes(suite: Suite, count: int, cores: list[int]) -> None:
    """A node keeps the cores that it is started on."""
    others, each = os.sched_getaffinity(0), suite.options.cores
    running = sum(node["role"] == "query" for node in json.loads(suite.tidemark("status", "--json"))["nodes"])
    for number in range(running, count):
        os.sched_setaffinity(0, cores[number * each :][:each])
        suite.tidemark("up", "--detach", "--query-nodes", str(number + 1))
    os.sched_setaffinity(0, others)


def await_nodes(session: psycopg.Connection, table: str, count: int) -> None:
    session.execute("SET tidemark.scatter = always")
    while count > 1 and f"nodes={count}" not in str(session.execute(f"EXPLAIN TABLE {table}").fetchall()):
        time.sleep(0.1)
    session.execute("RESET tidemark.scatter")


def measure(suite: Suite, cores: list[int]) -> dict[str, list[float]]:
    """For each query, its median time on each number of nodes, after a first run."""
    duck, tables = suite.duck(), [file.stem for file in suite.home.glob("*.parquet")]
    for table in tables:
        duck.execute(f"CREATE VIEW {table} AS FROM '{suite.home / table}.parquet'")
    queries = [(name, sql, duck.execute(sql).fetchall()) for name, sql in suite.queries()]
    medians: dict[str, list[float]] = {name: [] for name, _, _ in queries}
    suite.tidemark("up", "--detach", "--query-nodes", "0")
    for count in suite.options.nodes:
        add_nodes(suite, count, cores)
        ours = suite.analyst()
        await_nodes(ours, tables[0], count)
        for name, sql, expected in queries:
            seconds = []
            for _ in range(1 + suite.options.repeats):
                began = time.perf_counter()
                rows = ours.execute(sql).fetchall()
                seconds.append(time.perf_counter() - began)
                if not agree(rows, expected) and rows != suite.of_row_store(sql):
                    sys.exit(f"A wrong answer: {suite.name} {name} on {count} nodes")
            medians[name].append(statistics.median(seconds[1:]))
    return medians


def main() -> None:
    parser = arguments(__doc__, ["tpch=10"])
    parser.add_argument("--nodes", type=lambda text: [int(it) for it in text.split(",")], default=[1, 2, 4])
    parser.add_argument("--cores", type=int, default=4, help="of each query node")
    options, cores = parser.parse_intermixed_args(), sorted(os.sched_getaffinity(0), reverse=True)
    if options.cores * options.nodes[-1] > len(cores):
        sys.exit(f"There are only {len(cores)} cores: lower --cores or --nodes")
    for suite in (Suite(options, spec) for spec in options.suites):
        with suite.running():
            medians = measure(suite, cores)
        gains = {name: seconds[0] / seconds[-1] for name, seconds in medians.items()}
        print(f"\n{suite.home.name}, ms on {options.nodes} nodes of {options.cores} cores, and the gain")
        for name, seconds in medians.items():
            print(name, *(f"{it * 1e3:.0f}" for it in seconds), f"{gains[name]:.2f}")
        print(f"Geometric mean of the gains: {statistics.geometric_mean(gains.values()):.2f}")


if __name__ == "__main__":
    main()
