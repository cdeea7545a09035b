"""Prepares a statement on both endpoints, changes its table, and compares what each then says."""

import sys

import psycopg

# A column's type before and after.
CHANGES = [
    ("numeric(6, 2)", "numeric(12, 4)"),
    ("numeric(6, 2)", "numeric(7, 2)"),
    ("numeric(6, 2)", "numeric"),
    ("numeric(6, 2)[]", "numeric(6, 3)[]"),
    ("numeric(6, 2)", "numeric(6, 2)"),
    ("varchar(3)", "varchar(30)"),
    ("char(3)", "char(4)"),
    ("timestamptz(0)", "timestamptz(3)"),
    ("time(0)", "time"),
    ("interval day", "interval second"),
    ("integer", "bigint"),
]
QUERIES = ["TABLE t", "SELECT c FROM t WHERE $1", "SELECT c::text FROM t", "SELECT max(c) FROM t"]


def outcome(result):
    fields = [(result.ftype(at), result.fmod(at)) for at in range(result.nfields)]
    return result.error_field(ord("C")) or fields


writer, *readers = (psycopg.connect(url, autocommit=True) for url in [sys.argv[1], *sys.argv[1:]])
for before, after in CHANGES:
    writer.execute(f"DROP TABLE IF EXISTS t; CREATE TABLE t (c {before})")
    names = [f"{before} {after} {number}".encode() for number in range(len(QUERIES))]
    for reader in readers:
        for name, query in zip(names, QUERIES):
            assert reader.pgconn.prepare(name, query.encode()).error_field(ord("C")) is None
    for change in ["SELECT", f"ALTER TABLE t ALTER c TYPE {after}"]:
        writer.execute(change)
        for name, query in zip(names, QUERIES):
            values = [b"true"] * query.count("$")
            theirs, ours = (
                [outcome(it.pgconn.describe_prepared(name)), outcome(it.pgconn.exec_prepared(name, values))]
                for it in readers
            )
            assert ours == theirs, f"{query} on {before}, after {change}: {ours}, not {theirs}"
