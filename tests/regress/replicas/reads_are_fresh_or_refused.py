"""What a client of a read replica sees."""

import contextlib
import signal
import time
from pathlib import Path

import psycopg
from replicas import (
    alter_system,
    background,
    code_of,
    connect,
    freeze,
    nodes,
    one,
    primary,
    replica,
    run,
    same,
    signal_all,
    status,
    tm,
    until,
)


@contextlib.contextmanager
def paused_replay():
    with replica("tidemark.read_at=available") as db:
        db.execute("SELECT pg_wal_replay_pause()")
        try:
            yield
        finally:
            db.execute("SELECT pg_wal_replay_resume()")


def a_read_follows_a_write() -> None:
    writer = primary()
    writer.execute("CREATE TABLE beat AS SELECT 0 n")
    readers = [replica(sslmode="disable"), replica(sslmode="require")]
    for n in range(1, 101):
        reader = readers[n % 2]
        writer.execute("UPDATE beat SET n = %s", [n])
        same(reader.execute("SELECT n FROM beat", prepare=n % 3 == 0).fetchone()[0], n)
    for reader in readers:
        writer.execute("DROP TABLE IF EXISTS new; CREATE TABLE new AS SELECT 7 n")
        same(one(reader, f"SELECT n FROM new -- {'x' * 100_000}"), 7)
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        writer.execute("UPDATE new SET n = 8")
        same(one(reader, "SELECT n FROM new"), 8)
        writer.execute("UPDATE new SET n = 9")
        same([one(reader, "SELECT n FROM new"), one(reader, "COMMIT; SELECT n FROM new")], [8, 9])


def writes_are_refused() -> None:
    db = replica()
    for sql in ["UPDATE beat SET n = 0", "CREATE TABLE t ()", "CREATE TEMP TABLE t ()", "SELECT FROM beat FOR UPDATE",
                "NOTIFY x", "SELECT txid_current()", "VACUUM", "ALTER SYSTEM SET work_mem = 99", "CREATE DATABASE d"]:  # fmt: skip
        same((sql, code_of(lambda sql=sql: db.execute(sql))), (sql, "25006"))
    same(code_of(lambda: db.execute("SET tidemark.read_at = '0/1'")), "22023")
    same(code_of(lambda: db.execute("SELECT pg_promote()")), "0A000")


def drivers_find_the_standby() -> None:
    urls = status()
    login, write = urls["oltp_url"].removesuffix("/postgres").split("@")
    both = f"{login}@{write},{urls['replica_url'].split('@')[1]}"
    for wanted, is_standby in [("standby", True), ("read-only", True), ("read-write", False)]:
        same(one(connect(both, target_session_attrs=wanted), "SELECT pg_is_in_recovery()"), is_standby)


def a_replica_that_is_behind_refuses() -> None:
    writer, db, old = primary(), replica(), one(primary(), "SELECT n FROM beat")
    db.execute("SET tidemark.max_wait = '50ms'")
    with paused_replay():
        writer.execute("UPDATE beat SET n = -1; CREATE TABLE unseen ()")
        for sql in ["SELECT n FROM beat", "SELECT FROM unseen", "BEGIN; TABLE beat", "COPY beat TO STDOUT"]:
            same((sql, code_of(lambda sql=sql: db.execute(sql))), (sql, "57P03"))
            db.execute("ROLLBACK")
        same(code_of(lambda: one(db, "SELECT n + %s FROM beat", 0)), "57P03")
        same(one(db, "SET tidemark.read_at = available; SELECT n FROM beat"), old)
        same(code_of(lambda: db.execute("SELECT set_config('tidemark.read_at', 'latest', false); TABLE beat")), "57P03")
        db.execute("BEGIN; SET LOCAL tidemark.read_at = latest")
        same(code_of(lambda: db.execute("TABLE beat")), "57P03")
        db.execute("ROLLBACK; RESET tidemark.read_at; SET tidemark.max_wait = '1h'")
        waiting = background.submit(code_of, lambda: db.execute("TABLE beat"))
        until("it is cancelled", lambda: db.cancel() or waiting.done())
        same(waiting.result(), "57014")
        waiting = background.submit(one, db, "SELECT n FROM beat")
    same(waiting.result(), -1)


def without_a_majority_only_available_answers() -> None:
    db, safekeepers = replica(), nodes("safekeeper")[:2]
    same(one(db, "SET tidemark.max_wait = '200ms'; SELECT n FROM beat"), -1)
    freeze(*safekeepers)
    same(code_of(lambda: db.execute("TABLE beat")), "57P03")
    db.execute("SET tidemark.read_at = 'available'")
    same(one(db, "SELECT n FROM beat"), -1)
    signal_all(signal.SIGCONT, *safekeepers)
    until("writes go on", lambda: primary().execute("UPDATE beat SET n = 0"))


def a_read_does_not_wait_for_log_that_is_given_up() -> None:
    """It has heard of an end that only one safekeeper has."""
    db, watcher, writer = replica(), replica("tidemark.read_at=available"), primary()
    alone, second, third = (it["name"] for it in nodes("safekeeper"))
    primaries, before = nodes("primary"), one(writer, "SELECT pg_current_wal_lsn() - '0/0'")
    signal_all(signal.SIGKILL, *nodes("safekeeper")[1:])
    writer.pgconn.send_query(b"SELECT pg_logical_emit_message(true, 'lost', repeat('x', 2000000))")
    until("one has it", lambda: sum(it.read_bytes().count(b"x") for it in Path(nodes("safekeeper")[0]["dir"]).glob("wal/0*")) > 2_000_000)
    signal_all(signal.SIGKILL, *primaries)
    tm("node", "start", second)
    reading = background.submit(one, db, "SELECT n FROM beat")
    until("it waits", lambda: one(watcher, "SELECT count(*) FROM pg_stat_activity WHERE pid = %s AND wait_event_type = 'Extension'", db.info.backend_pid))
    time.sleep(1)
    tm("node", "stop", alone)
    for name in [third, *(it["name"] for it in primaries)]:
        tm("node", "start", name)
    same(reading.result(), 0)
    tm("node", "start", alone)
    assert until("it leads", lambda: one(primary(), "SELECT pg_current_wal_lsn() - '0/0'")) < before + 2_000_000, "it was not given up"


def a_read_behind_a_rewrite_sees_its_rows() -> None:
    owner, db, watcher = primary(), replica(), replica()
    owner.execute("CREATE TABLE rewritten AS SELECT 1 n")
    for n, prepare in [(2, False), (3, True)]:
        owner.execute(f"BEGIN; TRUNCATE rewritten; INSERT INTO rewritten VALUES ({n})")
        primary().execute("UPDATE beat SET n = 0")
        reading = background.submit(db.execute, "TABLE rewritten", prepare=prepare)
        until("it waits", lambda: one(watcher, "SELECT count(*) FROM pg_locks WHERE NOT granted"))
        owner.execute("COMMIT")
        same(reading.result().fetchall(), [(n,)])


def rights_are_todays() -> None:
    owner = primary()
    owner.execute("CREATE ROLE u LOGIN PASSWORD 'old'; GRANT SELECT ON beat TO u")
    db = replica("tidemark.read_at=available", user="u", password="old")
    same(one(db, "SELECT count(*) FROM beat"), 1)
    with paused_replay():
        revoking = background.submit(owner.execute, "REVOKE SELECT ON beat FROM u; ALTER ROLE u PASSWORD 'new'")
        until("it has committed", lambda: not one(primary(), "SELECT has_table_privilege('u', 'beat', 'select')"))
        same([one(db, "SELECT count(*) FROM beat"), revoking.done()], [1, False])
    revoking.result()
    same(code_of(lambda: db.execute("TABLE beat")), "42501")
    assert "password authentication failed" in code_of(lambda: replica(user="u", password="old"))
    same(one(replica(user="u", password="new", sslmode="require"), "SELECT user"), "u")


def settings_follow_the_primarys() -> None:
    primary().execute("ALTER SYSTEM SET timezone = 'Asia/Tokyo'")
    same(one(replica(), "SHOW timezone"), "UTC")
    primary().execute("SELECT pg_reload_conf()")
    until("they are loaded", lambda: one(replica(), "SHOW timezone") == "Asia/Tokyo")


def churn_until(what: str, holds) -> None:
    with primary() as writer, replica() as other:
        def step() -> bool:
            n = one(writer, "UPDATE beat SET n = n + 1 RETURNING n")
            writer.execute("VACUUM (TRUNCATE false) beat")
            same(one(other, "SELECT n FROM beat"), n)
            return holds()

        until(what, step)


def the_primary_keeps_rows_for_a_query() -> None:
    alter_system(tidemark__replica_snapshot_time="'1h'", max_standby_streaming_delay="0")
    db, watcher = replica(), primary()
    first = one(db, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT n FROM beat")
    xmin, end = one(db, "SELECT pg_snapshot_xmin(pg_current_snapshot())::text"), time.monotonic() + 2
    watcher.execute("UPDATE beat SET n = n + 1")
    removable = []
    watcher.add_notice_handler(lambda notice: removable.append(notice.message_primary))
    until("it is held", lambda: watcher.execute("VACUUM VERBOSE pg_am") and any(f"cutoff: {xmin}," in it for it in removable))
    churn_until("time has passed", lambda: time.monotonic() > end)
    same(one(db, "SELECT n FROM beat"), first)
    db.execute("COMMIT")
    alter_system(tidemark__replica_snapshot_time="DEFAULT", max_standby_streaming_delay="DEFAULT")


def a_slow_query_is_cancelled() -> None:
    db = replica()
    slow = background.submit(code_of, lambda: db.execute("SELECT pg_sleep(1000) FROM beat"))
    churn_until("it is cancelled", slow.done)
    same([slow.result(), one(db, "SELECT count(*) FROM beat")], ["40001", 1])
    slow = background.submit(code_of, lambda: db.execute("SELECT pg_sleep(1000) FROM beat"))
    watcher = replica()
    until("it runs", lambda: one(watcher, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"))
    primary().execute("ALTER TABLE beat ADD more int DEFAULT 5")
    same([one(replica(), "SELECT more FROM beat"), slow.result()], [5, "40001"])


def a_client_that_does_not_read_holds_nobody_up() -> None:
    watcher = replica("tidemark.read_at=available")
    blocked = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'ClientWrite'"
    postmaster = nodes("read_replica")[0]["pids"]
    # The first conflicts with a removal of rows, and the second with a lock.
    for conflict in [lambda: None, lambda: primary().execute("ALTER TABLE beat ADD last int")]:
        deaf: psycopg.Connection = replica()
        deaf.pgconn.send_query(b"SELECT repeat('x', 10000), generate_series(1, 1000000) FROM beat")
        until("it is blocked", lambda: one(watcher, blocked))
        conflict()
        churn_until("it is ended", lambda: not one(watcher, blocked))
    same(nodes("read_replica")[0]["pids"], postmaster)


run(
    a_read_follows_a_write,
    writes_are_refused,
    drivers_find_the_standby,
    a_replica_that_is_behind_refuses,
    without_a_majority_only_available_answers,
    a_read_does_not_wait_for_log_that_is_given_up,
    a_read_behind_a_rewrite_sees_its_rows,
    rights_are_todays,
    settings_follow_the_primarys,
    the_primary_keeps_rows_for_a_query,
    a_slow_query_is_cancelled,
    a_client_that_does_not_read_holds_nobody_up,
)
