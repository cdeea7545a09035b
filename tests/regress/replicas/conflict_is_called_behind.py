"""The replay is paused only to have both records come within one wait."""

from replicas import alter_system, background, code_of, one, primary, replica, run, same, until


def fetch_beside(statement: str) -> str:
    owner, other = primary(), replica("tidemark.read_at=available")
    alter_system(max_standby_streaming_delay="900")
    owner.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 100)")
    db = replica("enable_seqscan=off", "enable_bitmapscan=off")
    db.execute("BEGIN; DECLARE c CURSOR FOR SELECT k FROM t ORDER BY k; FETCH 1 c")
    other.execute("SELECT pg_wal_replay_pause()")
    # It pauses at its next record, and an idle primary may log none.
    until("it has paused", lambda: owner.execute("SELECT txid_current()") and one(other, "SELECT pg_get_wal_replay_pause_state() = 'paused'"))
    owner.execute(statement)
    owner.execute("INSERT INTO t SELECT generate_series(101, 1000)")
    fetch = background.submit(code_of, lambda: db.execute("FETCH ALL c").rowcount)
    until("it waits", lambda: one(other, "SELECT wait_event_type = 'Extension' FROM pg_stat_activity WHERE pid = %s", db.info.backend_pid))
    other.execute("SELECT pg_wal_replay_resume()")
    return fetch.result()


def control() -> None:
    same(fetch_beside("SELECT"), "40001")


def after_a_new_database() -> None:
    same(fetch_beside("CREATE DATABASE scratch"), "40001")


run(control, after_a_new_database)
