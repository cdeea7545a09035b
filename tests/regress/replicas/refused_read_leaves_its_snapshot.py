"""psql's ON_ERROR_ROLLBACK, JDBC's autosave and a nested `atomic` all retry from a savepoint."""

from replicas import code_of, one, primary, replica, run, same


def retry(isolation: str) -> None:
    writer, db, operator = primary(), replica(), replica("tidemark.read_at=available")
    writer.execute("DROP TABLE IF EXISTS beat; CREATE TABLE beat AS SELECT 0 n")
    same(one(db, "SELECT n FROM beat"), 0)
    operator.execute("SELECT pg_wal_replay_pause()")
    writer.execute("UPDATE beat SET n = 1")
    for sql in ["SET tidemark.max_wait = '100ms'", f"BEGIN ISOLATION LEVEL {isolation}", "SAVEPOINT s"]:
        db.execute(sql)
    same(code_of(lambda: db.execute("SELECT n FROM beat")), "57P03")
    operator.execute("SELECT pg_wal_replay_resume()")
    db.execute("ROLLBACK TO s")
    db.execute("SET tidemark.max_wait = '120s'")
    answer = code_of(lambda: one(db, "SELECT n FROM beat"))
    assert answer in ("no error, but 1", "40001", "57P03"), answer
    db.close()


def in_read_committed() -> None:
    retry("READ COMMITTED")


def in_repeatable_read() -> None:
    retry("REPEATABLE READ")


def after_a_read_of_what_is_available() -> None:
    db = replica("tidemark.read_at=available")
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    same(code_of(lambda: db.execute("TABLE beat; SET LOCAL tidemark.read_at = latest; TABLE beat")), "40001")
    db.execute("ROLLBACK; SET tidemark.read_at = latest")
    same(one(db, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT n FROM beat"), 1)


run(in_read_committed, in_repeatable_read, after_a_read_of_what_is_available)
