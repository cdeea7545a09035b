"""Reads every table with DuckDB and pyiceberg, and compares it with `rows-at` at its snapshot.

Usage: outside.py TIDEMARK DIR [QUERY]...

PostgreSQL itself prints what each engine returns, so that both sides are its own text.
With queries, DuckDB must instead give PostgreSQL's answer to each, or fail with the words that follow its "--".
Both read the bucket's files, or with FRESH=1 in the environment the snapshots that the query node makes.
"""

import json
import os
import re
import struct
import subprocess
import sys
from collections import Counter
from contextlib import contextmanager
from decimal import Context, Decimal
from signal import SIGINT

import duckdb
import duckdb_extensions
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import requests
from psycopg.sql import SQL, Identifier, Literal
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.expressions import AlwaysTrue, EqualTo, NotEqualTo

TIDEMARK, DIR = sys.argv[1:3]
STATUS = json.loads(subprocess.check_output([TIDEMARK, "status", "--json", "--dir", DIR]))
URL, TOKEN, STORE = STATUS["catalog_url"], STATUS["catalog_token"], STATUS["store"]
if not STORE["access_key"]:
    STORE.update(access_key=os.environ["AWS_ACCESS_KEY_ID"], secret_key=os.environ["AWS_SECRET_ACCESS_KEY"])
IS_FRESH = "FRESH" in os.environ

WIDE = Context(prec=38)
JULIAN_1970 = 2440588
# The first table uses them up, since DuckDB takes its time over each refusal.
EARLY_TIMES = iter(["1969-07-20", "290309-12-22 (BC)", "-infinity"])
MICROS_PER_DAY = 86_400_000_000

# The types to filter on, and which of their values Python can hold.
FILTERED = {
    "integer": "true",
    "bigint": "true",
    "numeric(12,2)": "c <> 'NaN'",
    "numeric": "abs(c) < 1e9 AND scale(c) < 9",
    "character(4)": "c ~ '^[a-z]'",
    "text": "c COLLATE ucs_basic ~ '^[a-z0-9 ]+$'",
    "date": "c BETWEEN '1000-01-01' AND '9000-01-01'",
    "timestamp with time zone": "c BETWEEN '1000-01-01' AND '9000-01-01'",
}

# What other engines do not get of a value, by its type's oid: a numeric's last zeros, and padding.
LAST_ZEROS = re.compile(rb"\.0+\b|(\.\d*[1-9])0+\b")
DETAILS = {1700: LAST_ZEROS, 1231: LAST_ZEROS, 1042: re.compile(rb"() +$")}

TABLES = """
    SELECT nspname, relname, c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE c.oid >= 16384 AND relkind IN ('r', 'm', 'p') AND relpersistence = 'p' AND relispopulated
        AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped)"""
# Tables whose descendants number their columns differently may be left out of the catalog.
MISFITS = """
    WITH RECURSIVE family (head, member) AS (
        SELECT inhparent, inhrelid FROM pg_inherits
        UNION SELECT head, inhrelid FROM family JOIN pg_inherits ON inhparent = member)
    SELECT head FROM family JOIN pg_attribute a ON a.attrelid = head AND a.attnum > 0 AND NOT a.attisdropped
    JOIN pg_attribute b ON b.attrelid = member AND b.attname = a.attname WHERE a.attnum <> b.attnum"""
COLUMNS = """
    SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute
    WHERE attrelid = %s AND attnum > 0 AND NOT attisdropped ORDER BY attnum"""


def open_pyiceberg():
    settings = {
        "s3.access-key-id": STORE["access_key"],
        "s3.secret-access-key": STORE["secret_key"],
    }
    return RestCatalog("lake", uri=URL, token=TOKEN, warehouse="postgres@now" if IS_FRESH else "postgres", **settings)


def open_duckdb(warehouse="postgres" if IS_FRESH else "postgres@cut", url=URL):
    duck = duckdb.connect(config={"extension_directory": f"{DIR}/duckdb"})
    for extension in ["httpfs", "avro", "iceberg"]:
        duckdb_extensions.import_extension(extension, con=duck)
    duck.sql(f"""
        CREATE SECRET (TYPE s3, KEY_ID '{STORE["access_key"]}', SECRET '{STORE["secret_key"]}',
            ENDPOINT '{STORE["endpoint"].removeprefix("http://")}', USE_SSL false, URL_STYLE 'path');
        ATTACH '{warehouse}' AS lake (TYPE iceberg, ENDPOINT '{url}', TOKEN '{TOKEN}')""")
    return duck


@contextmanager
def rows_at(position):
    server = subprocess.Popen([TIDEMARK, "rows-at", position, "--dir", DIR], stdout=subprocess.PIPE, text=True)
    try:
        with psycopg.connect(server.stdout.readline().strip(), autocommit=True) as connection:
            yield connection
    finally:
        server.send_signal(SIGINT)
        server.wait()


def clock(micros):
    seconds, micros = divmod(micros, 1_000_000)
    return f"{seconds // 3600}:{seconds // 60 % 60:02}:{seconds % 60:02}.{micros:06}"


def inputs(array):
    """The values as input for PostgreSQL. Python's own dates cannot hold all of them."""
    kind = array.type
    if pa.types.is_list(kind) or pa.types.is_large_list(kind):
        quote = lambda text: "NULL" if text is None else '"' + text.replace("\\", "\\\\").replace('"', '\\"') + '"'
        return [None if row.values is None else "{" + ",".join(map(quote, inputs(row.values))) + "}" for row in array]
    if pa.types.is_date(kind):
        array, write = array.cast(pa.int32()), lambda days: f"J{days + JULIAN_1970}"
    elif pa.types.is_time(kind):
        array, write = array.cast(pa.int64()), clock
    elif pa.types.is_timestamp(kind):
        array = array.cast(pa.int64())
        write = lambda micros: f"J{micros // MICROS_PER_DAY + JULIAN_1970} {clock(micros % MICROS_PER_DAY)}+00"
    else:
        write = lambda value: "\\x" + value.hex() if isinstance(value, bytes) else str(value)
    return [None if value is None else write(value) for value in array.to_pylist()]


def printed(postgres, query):
    result = postgres.execute(query).pgresult

    def value(row, at):
        text, details = result.get_value(row, at), DETAILS.get(result.ftype(at))
        return details.sub(rb"\1", text) if text and details else text

    return Counter(tuple(value(row, at) for at in range(result.nfields)) for row in range(result.ntuples))


def full_field(column, fields):
    return next(it for it in [column, f"{column}__text", f"{column}__bytes"] if it in fields or f"{it}__partial" in fields)


def own_field(column, fields):
    return full_field(column, fields) + "__partial" * (f"{column}__overflow" in fields)


def as_postgres_prints(postgres, found, columns):
    """A column in which a value has overflowed is there as two, and neither has its name."""
    names = [name for name, _ in columns]
    fields = [own_field(name, found.column_names) for name in names]
    assert [name for name in found.column_names if not name.endswith("__overflow")] == fields, found.column_names
    texts = []
    for name, field in zip(names, fields):
        overflowed = found[f"{name}__overflow"].to_pylist() if field.endswith("__partial") else [None] * len(found)
        pairs = list(zip(inputs(found[field]), overflowed))
        assert all(None in pair for pair in pairs), pairs
        texts.append([text if value is None else value for value, text in pairs])
    casts = SQL(", ").join(SQL(f"(row->>{at})::{kind}") for at, (_, kind) in enumerate(columns))
    rows = Literal(json.dumps(list(zip(*texts))))
    return printed(postgres, SQL("SELECT {} FROM jsonb_array_elements({}) row").format(casts, rows))


def filters(postgres, table, columns, schema):
    """Those that make an engine trust the bounds of manifests and of files: for PostgreSQL, DuckDB and pyiceberg."""
    fields = schema.column_names
    yield SQL("true"), SQL("true"), AlwaysTrue()
    for column in [name for name, kind in columns if name.startswith("nan_")]:
        condition = SQL("{} <> 1").format(Identifier(column))
        yield condition, condition, NotEqualTo(column, 1.0)
    for kind, is_ordinary in FILTERED.items():
        for column in [name for name, its_kind in columns if its_kind == kind][:3]:
            ends = SQL(f"SELECT min(c), max(c) FROM (SELECT {{}} AS c FROM {{}}) _ WHERE {is_ordinary}")
            for value in set(postgres.execute(ends.format(Identifier(column), table)).fetchone()) - {None}:
                field, value = own_field(column, fields), value.rstrip() if "character" in kind else value
                # An engine may refuse a value that its decimal cannot hold.
                if kind == "numeric" and field != column:
                    continue
                value = value.quantize(Decimal(10) ** -schema.find_field(field).field_type.scale, context=WIDE) if kind == "numeric" else value
                yield *(SQL("{} = {}").format(Identifier(it), value) for it in [column, field]), EqualTo(field, value)


def unpack_pglz(packed):
    """Each bit of a control byte says whether a byte follows, or a reference to earlier ones."""
    plain, rest = bytearray(), iter(packed)
    for control in rest:
        for bit, byte in zip(range(8), rest):
            if not control >> bit & 1:
                plain.append(byte)
                continue
            back, length = (byte >> 4) << 8 | next(rest), (byte & 15) + 3
            for _ in range(length + (next(rest) if length == 18 else 0)):
                plain.append(plain[-back])
    return plain


def withheld_numeric(text):
    """The text of a positive numeric that the lake has in PostgreSQL's own bytes, in their long form."""
    kind, digits = text.split()
    stored = bytes.fromhex(digits.removeprefix("\\x"))
    stored = unpack_pglz(stored[4:]) if kind == "\\compressed" else stored
    scale, weight, *groups = struct.unpack(f"<{len(stored) // 2}h", stored)
    figures = "0000" * max(-weight - 1, 0) + "".join(f"{group:04}" for group in groups)
    point = 4 * max(weight + 1, 0)
    whole, fraction = figures[:point].lstrip("0") or "0", figures[point:].ljust(scale, "0")[:scale]
    return f"{whole}.{fraction}" if scale else whole


def misleading(table):
    """What Iceberg's Java reader, and so Spark, would lose rows by."""
    yield from (f"{it.name} has a default" for it in table.schema().fields if it.initial_default is not None)
    for task in table.scan().plan_files():
        footer = pq.read_metadata(table.io.new_input(task.file.file_path).open())
        for at in range(footer.num_columns):
            if footer.schema.column(at).logical_type.type == "UUID" and footer.row_group(0).column(at).is_stats_set:
                yield f"{footer.schema.column(at).path} has bounds, whose order engines disagree on"


def differences(postgres, iceberg, duck, in_use, schema, name, oid):
    columns = postgres.execute(COLUMNS, [oid]).fetchall()
    table, loaded = Identifier(schema, name), iceberg.load_table((schema, name))
    fields = [field.name for field in loaded.schema().fields]
    every_field = SQL("SELECT {} FROM {}").format(SQL(", ").join(map(Identifier, fields)), Identifier("lake", schema, name))
    in_duckdb = duck.sql(SQL("FROM {}").format(Identifier("lake", schema, name)).as_string()).columns
    assert in_duckdb == fields + [column for column, _ in columns if column not in fields and column.lower() in in_use], in_duckdb
    if name == "withheld":
        for found in [loaded.scan().to_arrow(), duck.sql(every_field.as_string()).to_arrow_table()]:
            for column, _ in columns:
                kinds = {text.split()[0] for text in found[f"{column}__overflow"].to_pylist()}
                assert found[f"{column}__partial"].null_count == len(found) == 3 and kinds == {"\\stored", "\\compressed"}, found
            texts = found["value__overflow"].to_pylist()
            expected = postgres.execute("SELECT value::text FROM withheld").fetchall()
            assert sorted(map(withheld_numeric, texts)) == sorted(text for (text,) in expected)
        return
    yield from misleading(loaded)
    if overflows := tuple(field for field in fields if field.endswith("__overflow")):
        found = loaded.scan(selected_fields=overflows).to_arrow()
        yield from (f"{name}.{it} is not needed" for it in overflows if found[it].null_count == len(found))
    for time in ["2020-01-01", *EARLY_TIMES]:
        try:
            past = SQL("FROM {} AT (TIMESTAMP => TIMESTAMP {})").format(Identifier("lake", schema, name), time)
            yield f"DuckDB reads {duck.sql(past.as_string()).fetchall()!s:.300} of {name} at {time}"
        except duckdb.Error as error:
            assert "no-time-travel" in str(error), error
    assert len(loaded.inspect.history()) == len(loaded.inspect.snapshots()) == 2
    for condition, for_duck, expression in filters(postgres, table, columns, loaded.schema()):
        query = SQL("SELECT * FROM {} WHERE {}")
        expected = printed(postgres, query.format(table, condition))
        for_duck = SQL("{} WHERE {}").format(every_field, for_duck).as_string()
        for engine, scan in [("pyiceberg", loaded.scan(expression).to_arrow), ("DuckDB", duck.sql(for_duck).to_arrow_table)]:
            found = as_postgres_prints(postgres, scan(), columns)
            if found != expected:
                yield f"{engine}: {for_duck}: extra {found - expected!s:.300}, missing {expected - found!s:.300}"


def wrong_answers(queries):
    with psycopg.connect(STATUS["oltp_url"], autocommit=True) as postgres:
        duck = open_duckdb()
        duck.sql("USE lake.public")
        for query in queries:
            expected, refusal = postgres.execute(query).fetchall(), query.partition("-- ")[2]
            try:
                found = duck.sql(query).fetchall()
                is_right = found == expected and not refusal
            except duckdb.Error as error:
                found, is_right = error, refusal and refusal in str(error)
            if not is_right:
                yield f"{query}: PostgreSQL gives {expected}, and DuckDB {found}"


def main():
    for method, token, status in [("GET", "wrong", 401), ("GET", "", 401), ("POST", TOKEN, 403)]:
        answer = requests.request(method, f"{URL}/v1/config", headers={"Authorization": f"Bearer {token}".strip()})
        assert answer.status_code == status, answer

    iceberg, duck = open_pyiceberg(), open_duckdb()
    listed = [table for namespace in iceberg.list_namespaces() for table in iceberg.list_tables(namespace)]
    loaded = [iceberg.load_table(table) for table in listed]
    (position,) = {table.current_snapshot().summary["tidemark.lsn"] for table in loaded}
    in_use = {field.removesuffix("__partial").lower() for table in loaded for field in table.schema().column_names}
    in_use |= {name.lower() for _, name in listed}
    with rows_at(position) as postgres:
        misfits = {oid for (oid,) in postgres.execute(MISFITS)}
        tables = [table for table in postgres.execute(TABLES) if IS_FRESH or table[:2] in listed or table[2] not in misfits]
        assert sorted(listed) == sorted(table[:2] for table in tables), listed
        problems = [problem for table in tables for problem in differences(postgres, iceberg, duck, in_use, *table)]
    sys.exit("\n".join(problems) or None)


if __name__ == "__main__":
    if queries := sys.argv[3:]:
        sys.exit("\n".join(wrong_answers(queries)) or None)
    main()
