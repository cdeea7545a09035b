"""PostgreSQL looks for no interrupt inside LIKE, and many other functions."""

import time

from replicas import background, code_of, one, primary, replica, run, same, until


def beside(slow: str, may_restart: bool) -> None:
    writer, db, other = primary(), replica(), replica()
    writer.execute("DROP TABLE IF EXISTS beat; CREATE TABLE beat AS SELECT 0 n, 600000 k")
    other.execute("SET tidemark.max_wait = '15s'")
    background.submit(code_of, lambda: db.execute(f"SELECT {slow} FROM beat"))
    until("it runs", lambda: one(other, "SELECT backend_xmin IS NOT NULL FROM pg_stat_activity WHERE pid = %s", db.info.backend_pid))
    for n in range(1, 5):
        writer.execute("UPDATE beat SET n = n + 1")
        writer.execute("VACUUM beat")
        began, answer = time.monotonic(), code_of(lambda other=other: one(other, "SELECT n FROM beat"))
        if may_restart and other.closed:
            other = until("it has started again", replica)
            answer = code_of(lambda other=other: one(other, "SELECT n FROM beat"))
        same([answer, time.monotonic() - began < 15], [f"no error, but {n}", True])
        time.sleep(1)


def beside_a_sleep() -> None:
    beside("pg_sleep(k)", may_restart=False)


def beside_a_long_like() -> None:
    beside("repeat('a', k) LIKE '%' || repeat('a', k / 3) || 'b'", may_restart=True)


def beside_a_long_like_that_only_pins() -> None:
    """The dead row is older than its snapshot."""
    writer, db, other = primary(), replica(), replica()
    writer.execute("CREATE TABLE pinned WITH (autovacuum_enabled = off) AS SELECT 0 n, 600000 k")
    writer.execute("UPDATE pinned SET n = 1")
    background.submit(code_of, lambda: db.execute("SELECT repeat('a', k) LIKE '%' || repeat('a', k / 3) || 'b' FROM pinned"))
    is_long = "SELECT backend_xmin IS NOT NULL AND wait_event IS NULL AND now() - query_start > '1 s' FROM pg_stat_activity WHERE pid = %s"
    until("it runs", lambda: one(other, is_long, db.info.backend_pid))
    other.execute("SET tidemark.max_wait = '15s'")
    writer.execute("VACUUM pinned")
    writer.execute("UPDATE pinned SET n = 2")
    answer = code_of(lambda: one(other, "SELECT n FROM pinned"))
    if other.closed:
        answer = code_of(lambda: one(until("it has started again", replica), "SELECT n FROM pinned"))
    same(answer, "no error, but 2")


run(beside_a_sleep, beside_a_long_like, beside_a_long_like_that_only_pins)
