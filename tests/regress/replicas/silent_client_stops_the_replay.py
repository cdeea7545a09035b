"""Backends that take part in nothing while they wait. The replay of a database's creation or removal waits for every backend."""

import select
import signal
import socket
import struct
import time
from urllib.parse import urlsplit

from replicas import (
    Session,
    alter_system,
    background,
    code_of,
    freeze,
    nodes,
    one,
    primary,
    replica,
    run,
    same,
    signal_all,
    status,
    until,
)

ACTIVE = "SELECT count(*) FROM pg_stat_activity WHERE pid = %s AND "


def make_and_drop_databases(other: Session) -> None:
    """The first signal to a backend that waits to send may find a little room in its socket."""
    for statement in ["CREATE DATABASE scratch", "DROP DATABASE scratch"] * 2:
        primary().execute(statement)
        same(one(other, "SELECT count(*) FROM pg_database WHERE datname = 'scratch'"), statement.startswith("CREATE"))


def before_its_password() -> None:
    alter_system(authentication_timeout="'10min'")
    other, address = replica(), urlsplit(status()["replica_url"])
    with socket.create_connection((address.hostname, address.port)) as silent:
        opening = b"\0\3\0\0user\0postgres\0\0"
        silent.sendall(struct.pack("!I", 4 + len(opening)) + opening)
        same(silent.recv(4096)[:1], b"R")
        make_and_drop_databases(other)
        assert not select.select([silent], [], [], 0)[0], "the replay went on only when the login had ended"
        # It has a snapshot of the roles.
        owner = primary()
        owner.execute("CREATE ROLE passing; CREATE TABLE beat AS SELECT 0 n")
        owner.execute("DROP ROLE passing")
        is_vacuumed = "SELECT relallvisible = relpages FROM pg_class WHERE relname = 'pg_authid'"
        until("the role is gone", lambda: owner.execute("VACUUM pg_authid") and one(owner, is_vacuumed))
        owner.execute("UPDATE beat SET n = 1")
        same(one(other, "TABLE beat"), 1)


def before_it_has_read_an_error() -> None:
    other, slow = replica(), replica("log_min_messages=fatal")
    primary().execute("CREATE TABLE locked AS SELECT 1 n")
    slow.pgconn.send_query(b"SELECT repeat('x', 50000000 * n)::int FROM locked")
    until("it waits to send", lambda: one(other, ACTIVE + "wait_event = 'ClientWrite'", slow.info.backend_pid))
    make_and_drop_databases(other)
    primary().execute("DROP TABLE locked")
    same(one(other, "SELECT to_regclass('locked')"), None)


def within_a_wait_for_a_page() -> None:
    owner, other, slow = primary(), replica(), replica()
    owner.execute("CREATE TABLE far WITH (autovacuum_enabled = off) AS SELECT n FROM generate_series(1, 200000) n")
    slow.execute("SELECT n FROM far WHERE ctid = '(0,1)'")
    owner.execute("CREATE DATABASE scratch")
    one(other, ACTIVE + "wait_event = ''", 0)
    # So that neither needs a page of the catalogs for what follows.
    for statement in ("DROP DATABASE scratch", "CREATE DATABASE scratch"):
        owner.execute(statement)
        one(other, "SELECT true")
    pageservers = nodes("pageserver")
    freeze(*pageservers)
    try:
        read = background.submit(code_of, lambda: one(slow, "SELECT n FROM far WHERE ctid = '(500,1)'"))
        until("it waits for a page", lambda: one(other, ACTIVE + "wait_event = 'DataFileRead'", slow.info.backend_pid))
        drop = background.submit(owner.execute, "DROP DATABASE scratch")
        until("it has made way", read.done)
        same(read.result(), "40001")
    finally:
        signal_all(signal.SIGCONT, *pageservers)
    drop.result()
    same([one(other, "SELECT true"), one(slow, "SELECT count(*) FROM far")], [True, 200000])


def within_a_long_call() -> None:
    """It cannot be ended alone, so the replica boots. The supervisor would do that only after 30 s."""
    other, slow = replica(), replica()
    background.submit(code_of, lambda: slow.execute("SELECT repeat('a', 900000) LIKE '%' || repeat('a', 300000) || 'b'"))
    until("it runs", lambda: one(other, ACTIVE + "wait_event IS NULL AND state = 'active' AND now() - query_start > '1 s'", slow.info.backend_pid))
    primary().execute("CREATE DATABASE last")
    began = time.monotonic()
    code_of(lambda: one(other, "SELECT true"))
    same([other.closed, time.monotonic() - began < 20], [True, True])
    same(one(until("it has started again", replica), "SELECT count(*) FROM pg_database WHERE datname = 'last'"), 1)


run(before_its_password, before_it_has_read_an_error, within_a_wait_for_a_page, within_a_long_call)
