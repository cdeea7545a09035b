"""After the reader's snapshot, a change leaves dead rows. The maintenance that follows leaves those out, and prunes nothing."""

import time
from functools import partial
from typing import Any

from replicas import code_of, one, primary, replica, run, same


def check(setup: str, change: str, maintenance: str, read: str, wanted: Any) -> None:
    for connect in (primary, replica):
        owner = primary()
        owner.execute(f"DROP TABLE IF EXISTS t; SELECT lo_unlink(oid) FROM pg_largeobject_metadata; {setup}")
        # So that no pruning of a catalog cancels the reader by chance.
        owner.execute("VACUUM pg_class, pg_attribute, pg_type, pg_depend, pg_index")
        db = connect()
        db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SET enable_seqscan = off; SELECT")
        owner.execute(change)
        # Beyond tidemark.replica_snapshot_time.
        time.sleep(2.5 if connect is replica else 0)
        owner.execute(maintenance)
        answer = code_of(partial(one, db, read))
        # A conflict ends a session that is idle in its transaction.
        if connect is primary or not (answer == "40001" or db.closed):
            same(answer, f"no error, but {wanted}")
        db.close()


def brin_summary() -> None:
    setup = "CREATE TABLE t (v int); CREATE INDEX ON t USING brin (v) WITH (pages_per_range = 1); INSERT INTO t SELECT generate_series(1, 2000)"
    check(setup, "DELETE FROM t WHERE v > 1000", "SELECT brin_summarize_new_values('t_v_idx')", "SELECT count(*) FROM t WHERE v > 900", 1100)


def large_object() -> None:
    check("SELECT lo_from_bytea(5000, 'old')", "SELECT lo_put(5000, 0, 'new')", "VACUUM FULL pg_largeobject", "SELECT lo_get(5000)", b"old")


def toast_index() -> None:
    setup = "CREATE TABLE t (v text); ALTER TABLE t ALTER v SET STORAGE external; INSERT INTO t VALUES (repeat('x', 10000))"
    check(setup, "UPDATE t SET v = 'y'", "REINDEX TABLE t", "SELECT length(reverse(v)) FROM t", 10000)


def function_in_a_worker() -> None:
    setup = """CREATE TABLE t AS SELECT generate_series(1, 10) v; CREATE TABLE IF NOT EXISTS single AS SELECT 1 n;
        CREATE OR REPLACE FUNCTION counted(int) RETURNS bigint STABLE PARALLEL SAFE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM t); END'"""
    costs = "SET parallel_setup_cost = 0; SET parallel_tuple_cost = 0; SET min_parallel_table_scan_size = 0; SET parallel_leader_participation = off"
    check(setup, "DELETE FROM t WHERE v > 5", "VACUUM FULL t", f"{costs}; RESET enable_seqscan; SELECT sum(counted(n)) FROM single", 10)


def hash_split() -> None:
    setup = """CREATE TABLE t (v int) WITH (fillfactor = 50); INSERT INTO t SELECT generate_series(1, 1000); ALTER TABLE t RESET (fillfactor);
        ANALYZE t; CREATE INDEX ON t USING hash (v)"""
    read = "SET enable_seqscan = off; SET enable_bitmapscan = off; SELECT count(*) FROM generate_series(1, 1000) n WHERE (SELECT true FROM t WHERE v = n)"
    check(setup, "DELETE FROM t", f"{read}; INSERT INTO t SELECT generate_series(1001, 1300)", read, 1000)


def dropped_column() -> None:
    """The primary, as stock PostgreSQL, gives the old row without the column."""
    owner = primary()
    owner.execute("DROP TABLE IF EXISTS t; CREATE TABLE t AS SELECT 1 v, 'old' c")
    db = replica()
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")
    owner.execute("UPDATE t SET v = 2; ALTER TABLE t DROP c")
    same(one(replica(), "SELECT t::text FROM t"), "(2)")
    answer = code_of(partial(one, db, "SELECT t::text FROM t"))
    if not db.closed:
        same(answer, "40001")


run(brin_summary, large_object, toast_index, function_in_a_worker, hash_split, dropped_column)
