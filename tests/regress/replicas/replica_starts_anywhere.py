"""The life of a read replica."""

import shutil
import signal
from pathlib import Path

from replicas import (
    background,
    code_of,
    connect,
    failover,
    freeze,
    nodes,
    one,
    primary,
    replica,
    restart_replica,
    run,
    same,
    signal_all,
    status,
    tm,
    until,
)

COUNTS = "SELECT ARRAY[(SELECT count(*) FROM few), (SELECT count(*) FROM many), (SELECT count(*) FROM prepared)]"
LOCKED = "SELECT count(*) FROM pg_locks WHERE relation = 'locked'::regclass AND mode = 'AccessExclusiveLock'"


def savepoints(table: str, count: int) -> str:
    return f"DO $$ BEGIN FOR n IN 1..{count} LOOP BEGIN INSERT INTO {table} VALUES (n); EXCEPTION WHEN unique_violation THEN END; END LOOP; END $$"


def beside_open_transactions() -> None:
    owner, few, many, locker = primary(), primary(), primary(), primary()
    for table in ["few", "many", "prepared", "locked"]:
        owner.execute(f"CREATE TABLE {table} (n int)")
    owner.execute(f"BEGIN; {savepoints('prepared', 70)}; PREPARE TRANSACTION 'before'")
    few.execute(f"BEGIN; {savepoints('few', 100)}")
    many.execute(f"BEGIN; {savepoints('many', 100_000)}")
    locker.execute("BEGIN; LOCK locked")
    owner.execute("CREATE TABLE later ()")
    restart_replica()
    db = replica()
    same([one(db, "SELECT count(*) FROM few"), one(db, "SELECT count(*) FROM prepared"), one(db, LOCKED)], [0, 0, 1])
    same(one(db, "SELECT count(*) FROM (SELECT FROM many WHERE ctid < '(3,0)') first"), 0)
    few.execute(f"{savepoints('few', 100)}; COMMIT")
    many.execute("COMMIT")
    locker.execute("COMMIT")
    same([one(db, COUNTS), one(db, LOCKED)], [[200, 100_000, 0], 0])


def through_a_failover() -> None:
    """The lost transaction is later than a prepared one, so the new primary's checkpoint does not end it."""
    db, lost = replica(), primary()
    primary().execute(f"BEGIN; {savepoints('prepared', 70)}; PREPARE TRANSACTION 'after'")
    lost.execute("BEGIN; LOCK locked; INSERT INTO few VALUES (0)")
    primary().execute("CHECKPOINT")
    same(one(db, LOCKED), 1)
    db.execute("CHECKPOINT")
    failover()
    same([one(db, COUNTS), one(db, LOCKED)], [[200, 100_000, 0], 0])
    primary().execute("COMMIT PREPARED 'before'")
    same(one(db, COUNTS), [200, 100_000, 70])
    primary().execute("COMMIT PREPARED 'after'")
    same(one(db, COUNTS), [200, 100_000, 140])
    failover()
    newest = one(primary(), "INSERT INTO locked VALUES (1) RETURNING pg_current_xact_id()::text::bigint")
    assert one(db, "SELECT pg_snapshot_xmin(pg_current_snapshot())::text::bigint") > newest - 200, "skipped ids seem to run"


def databases_come_and_go() -> None:
    owner = primary()
    owner.execute("CREATE DATABASE model")
    with primary(dbname="model") as model:
        model.execute("CREATE TABLE t AS SELECT generate_series(1, 50000) n")
    # So that the template's files have never been opened there.
    restart_replica()
    owner.execute("CREATE DATABASE copy TEMPLATE model")
    primary(dbname="model").execute("DELETE FROM t")
    db = replica(dbname="copy")
    same(one(db, "SELECT count(*) FROM t"), 50000)
    owner.execute("DROP DATABASE copy")
    same(one(replica(), "SELECT count(*) FROM pg_database WHERE datname = 'copy'"), 0)
    assert not code_of(lambda: db.execute("TABLE t")).startswith("no error")


def a_late_reader_misleads_no_pageserver() -> None:
    owner = primary()
    owner.execute("CREATE TABLE grown AS SELECT generate_series(1, 1000) n")
    restart_replica()
    late = replica("tidemark.read_at=available")
    late.execute("SELECT pg_wal_replay_pause()")
    owner.execute("INSERT INTO grown SELECT generate_series(1, 99000)")
    for pageserver in nodes("pageserver"):
        signal_all(signal.SIGKILL, pageserver)
        tm("node", "stop", pageserver["name"])
        tm("node", "start", pageserver["name"])
    same(one(late, "SELECT count(*) FROM grown"), 1000)
    late.execute("SELECT pg_wal_replay_resume()")
    failover()
    same([one(it, "SELECT count(*) FROM grown") for it in (primary(), replica())], [100_000] * 2)


def it_reads_the_bucket_when_the_safekeepers_have_trimmed() -> None:
    owner, (node,) = primary(), nodes("read_replica")
    segment = one(owner, "SELECT pg_walfile_name(pg_current_wal_lsn())")
    freeze(node)
    for n in range(3):
        owner.execute("SELECT pg_switch_wal()")
        owner.execute("INSERT INTO grown VALUES (%s)", [n])
    tm("checkpoint")
    until("they have", lambda: not any(any(Path(it["dir"]).glob(f"wal/{segment}*")) for it in nodes("safekeeper")))
    signal_all(signal.SIGCONT, node)
    same(until("it is level", lambda: one(replica(), "SELECT count(*) FROM grown")), 100_003)


def through_a_split_and_more_replicas() -> None:
    db = replica()
    tm("reshard", "2")
    primary().execute("INSERT INTO grown VALUES (0)")
    same([one(db, "SELECT count(*) FROM grown"), one(db, "SELECT count(*) FROM many")], [100_004, 100_000])
    tm("up", "--detach", "--read-replicas", "2")
    kept = []
    until("both get sessions", lambda: kept.append(replica()) or len({one(it, "SHOW port") for it in kept}) == 2)
    same([(it["name"], it["state"], len(it["pids"])) for it in nodes("read_replica")], [("read-replica-1", "up", 2), ("read-replica-2", "up", 2)])
    same(one(connect(nodes("read_replica")[1]["url"]), "SELECT count(*) FROM few"), 200)


def through_a_restart_with_higher_limits() -> None:
    primary().execute("ALTER SYSTEM SET max_connections = 150")
    restarting = background.submit(tm, "restart")
    for n in range(1, 10**9):
        until("it commits", lambda n=n: primary().execute("UPDATE locked SET n = %s", [n]))
        same(until("it answers", lambda: one(replica(), "SELECT n FROM locked")), n)
        if restarting.done():
            break
    restarting.result()
    same(one(replica(), "SHOW max_connections"), "150")


def through_a_restore() -> None:
    tm("checkpoint")
    directories = [it["dir"] for it in nodes("safekeeper")]
    tm("down", "--now")
    for directory in directories:
        shutil.rmtree(directory)
    tm("restore")
    tm("up", "--detach")
    primary().execute("INSERT INTO few VALUES (0)")
    same(one(replica(), COUNTS), [201, 100_000, 140])
    tm("up", "--detach", "--read-replicas", "0")
    assert "replica_url" not in status()


run(
    beside_open_transactions,
    through_a_failover,
    databases_come_and_go,
    a_late_reader_misleads_no_pageserver,
    it_reads_the_bucket_when_the_safekeepers_have_trimmed,
    through_a_split_and_more_replicas,
    through_a_restart_with_higher_limits,
    through_a_restore,
)
