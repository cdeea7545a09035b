"""The pageservers stand still while a query on the replica needs a page. Its cursor pins another, which a vacuum then prunes."""

import signal
from collections.abc import Callable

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
    restart_replica,
    run,
    same,
    signal_all,
    until,
)


def code_after(interrupt: Callable[[Session, Session], object]) -> str:
    owner = primary()
    owner.execute("DROP TABLE IF EXISTS t, pinned; CREATE TABLE t AS SELECT generate_series(1, 100000) n")
    owner.execute("CREATE TABLE pinned AS SELECT generate_series(1, 9) n")
    owner.execute("VACUUM pinned")
    owner.execute("DELETE FROM pinned WHERE n = 9")
    # Beyond deadlock_timeout, at which the replay signals every backend without cancelling it.
    alter_system(max_standby_streaming_delay="'3s'")
    restart_replica()
    db, watcher = replica(), replica()
    is_reading = f"SELECT wait_event = 'DataFileRead' FROM pg_stat_activity WHERE pid = {one(db, 'SELECT pg_backend_pid()')}"
    # These fetch all else that is needed.
    one(watcher, is_reading)
    db.execute("PREPARE reading (tid) AS SELECT count(*) FROM t WHERE ctid = $1; EXECUTE reading ('(0,1)')")
    db.execute("BEGIN; DECLARE it CURSOR FOR TABLE pinned; FETCH it")
    pageservers = nodes("pageserver")
    freeze(*pageservers)
    code = background.submit(code_of, lambda: one(db, "EXECUTE reading ('(400,1)')"))
    until("it waits for its page", lambda: code.done() or one(watcher, is_reading))
    until("it fails", lambda: code.done() or (interrupt(owner, db), False)[1])
    signal_all(signal.SIGCONT, *pageservers)
    db.close()
    return code.result()


def control() -> None:
    same(code_after(lambda _, db: db.cancel()), "57014")


def conflict() -> None:
    same(code_after(lambda owner, _: owner.execute("VACUUM pinned")), "40001")


run(control, conflict)
