"""Reads every table from the query nodes' snapshots while rows change, and compares each with `rows-at` at its position.

Usage: fresh.py TIDEMARK DIR

It prints a line whenever both engines have been compared once more, and ends at the first difference.
"""

import itertools
import re
import sys
from collections.abc import Iterator

import duckdb
import psycopg
import pyarrow as pa
import requests
from outside import COLUMNS, STATUS, TABLES, TOKEN, as_postgres_prints, open_duckdb, printed, rows_at
from psycopg.sql import SQL, Identifier
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.exceptions import ServiceUnavailableError

Name = tuple[str, ...]
# A position, the tables that were read there, and whether those are all.
Reading = tuple[str, dict[Name, pa.Table], bool]

URLS = [node["metrics_url"].replace("/metrics", "/catalog") for node in STATUS["nodes"] if node["role"] == "query"]
# A table may change between DuckDB's asking for it and its reading it, and a failover may outlast a request.
PASSING = re.compile("begin-again|does not exist|cannot read at the latest position")


def number(position: str) -> int:
    high, low = position.split("/")
    return int(high, 16) << 32 | int(low, 16)


def commit() -> str:
    """A position within a transaction that has been acknowledged since."""
    with psycopg.connect(STATUS["oltp_url"]) as postgres:
        return str(postgres.execute("SELECT pg_logical_emit_message(true, '', '')::text").fetchall()[0][0])


def listed(catalog: RestCatalog) -> list[Name]:
    return [table for namespace in catalog.list_namespaces() for table in catalog.list_tables(namespace)]


def by_pyiceberg(turn: int) -> Reading:
    """It connects to one node, and has them all make tables at that position."""
    catalog = RestCatalog("lake", uri=URLS[turn % len(URLS)], token=TOKEN, warehouse="postgres@now")
    tables = {}
    for name, url in zip(listed(catalog), itertools.cycle(URLS)):
        catalog.uri = url
        tables[name] = catalog.load_table(name)
    (position,) = {it.snapshots()[0].summary["tidemark.lsn"] for it in tables.values()}  # type: ignore[index]
    return str(position), {name: it.scan().to_arrow() for name, it in tables.items()}, True


def by_duckdb(duck: duckdb.DuckDBPyConnection) -> Reading | None:
    tables = {}
    duck.execute("CALL truncate_duckdb_logs(); BEGIN")
    try:
        for name in listed(RestCatalog("lake", uri=URLS[0], token=TOKEN, warehouse="postgres@now")):
            table = duck.sql(SQL("FROM {}").format(Identifier("lake", *name)).as_string())
            fields = [Identifier(field).as_string() for field, kind in zip(table.columns, table.types) if kind.id != "struct"]
            tables[name] = table.select(", ".join(fields)).to_arrow_table()
    except duckdb.Error as error:
        assert PASSING.search(str(error)), error
    duck.execute("ROLLBACK")
    lists = duck.sql("SELECT DISTINCT request.url FROM duckdb_logs_parsed('HTTP') WHERE request.url LIKE '%begin-again%'")
    positions = {it for (url,) in lists.fetchall() for it in re.findall(rb"tidemark\.lsn(.)(.*)", requests.get(url).content, re.DOTALL)}
    positions = {rest[: length[0] // 2].decode() for length, rest in positions}
    assert len(positions) == 1 or not tables, positions
    return (positions.pop(), tables, False) if tables else None


def differences(engine: str, since: str, reading: Reading) -> Iterator[str]:
    position, tables, is_whole = reading
    if number(position) <= number(since):
        yield f"{engine} reads at {position}, without a commit after {since}"
    with rows_at(position) as postgres:
        oids = {(schema, name): oid for schema, name, oid in postgres.execute(TABLES)}
        if is_whole and oids.keys() != tables.keys():
            yield f"{engine} has {list(tables)} at {position}, and not {list(oids)}"
        for name, found in tables.items():
            rows = as_postgres_prints(postgres, found, postgres.execute(COLUMNS, [oids[name]]).fetchall())
            expected = printed(postgres, SQL("TABLE {}").format(Identifier(*name)))
            if rows != expected:
                yield f"{engine}: {name} at {position}: extra {rows - expected!s:.300}, missing {expected - rows!s:.300}"


def main() -> None:
    ducks = [open_duckdb("postgres", url) for url in URLS]
    for duck in ducks:
        duck.execute("CALL enable_logging('HTTP')")
    for turn in itertools.count():
        try:
            since = commit()
            readings = {"DuckDB": by_duckdb(ducks[turn % len(ducks)]), "pyiceberg": by_pyiceberg(turn)}
        except (psycopg.OperationalError, ServiceUnavailableError) as error:
            assert isinstance(error, psycopg.Error) or PASSING.search(str(error)), error
            continue
        if problems := [it for engine, reading in readings.items() if reading for it in differences(engine, since, reading)]:
            sys.exit("\n".join(problems))
        if all(readings.values()):
            print(turn, flush=True)


main()
