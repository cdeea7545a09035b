"""One transaction moves five rows from one table to another, after the reader's snapshot."""

import time

from replicas import background, code_of, one, primary, replica, run, same

REBUILDS = ["CREATE INDEX CONCURRENTLY ON {t} (v)", "REINDEX TABLE CONCURRENTLY {t}", "CREATE INDEX ON {t} (v)", "REINDEX TABLE {t}",
            "VACUUM FULL {t}", "CLUSTER {t} USING {t}_pkey", "VACUUM (FULL, FREEZE) {t}, pg_class, pg_index"]  # fmt: skip


def total_after(rebuild: str, connect) -> str:
    owner, table = primary(), f"t{time.monotonic_ns()}"
    owner.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, v int); CREATE TABLE {table}_done (id int, v int)")
    owner.execute(f"INSERT INTO {table} SELECT n, n FROM generate_series(1, 10) n")
    # So that no pruning of a catalog cancels the reader by chance.
    owner.execute("VACUUM")
    db = connect()
    done = one(db, f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET enable_seqscan = off; SELECT count(*) FROM {table}_done")
    owner.execute(f"WITH moved AS (DELETE FROM {table} WHERE id <= 5 RETURNING *) INSERT INTO {table}_done TABLE moved")
    # Beyond tidemark.replica_snapshot_time. The concurrent builds need no wait.
    time.sleep(0 if "CONCURRENTLY" in rebuild else 2.5)
    rebuilding = background.submit(owner.execute, rebuild.format(t=table))
    time.sleep(0.5) if connect is primary else rebuilding.result()
    answer = code_of(lambda: done + one(db, f"SELECT count(*) FROM {table} WHERE {'v' if 'CREATE' in rebuild else 'id'} > 0"))
    db.close()
    rebuilding.result()
    return answer


def wrong(rebuilds: list[str], connect) -> list[tuple[str, str]]:
    return [(it, answer) for it in rebuilds if (answer := total_after(it, connect)) not in ("no error, but 10", "40001")]


def controls() -> None:
    same(wrong(["VACUUM {t}"], replica) + wrong(REBUILDS, primary), [])


def rebuilds() -> None:
    same(wrong(REBUILDS, replica), [])


run(controls, rebuilds)
