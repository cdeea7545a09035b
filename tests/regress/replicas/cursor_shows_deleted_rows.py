"""A scan copies a leaf's entries, and later asks the visibility map about each."""

import time

from replicas import background, code_of, primary, replica, run


def read_beside(inserts: int, connect) -> None:
    owner = primary()
    owner.execute("""DROP TABLE IF EXISTS t; CREATE TABLE t (k int, pad char(900)) WITH (autovacuum_enabled = off); CREATE INDEX ON t (k);
        INSERT INTO t SELECT k, '' FROM generate_series(1, 8) k; INSERT INTO t SELECT k, '' FROM generate_series(100001, 100024) k""")
    owner.execute("VACUUM")
    owner.execute("DELETE FROM t WHERE k + 0 BETWEEN 100001 AND 100016")
    # The replica's word that it needs those rows lapses.
    time.sleep(2.5)
    db = connect()
    db.execute("SET enable_seqscan = off; SET enable_bitmapscan = off; BEGIN; DECLARE c CURSOR FOR SELECT k FROM t ORDER BY k")
    db.execute("FETCH 1 c")
    owner.execute(f"INSERT INTO t SELECT 10 + k, '' FROM generate_series(1, {inserts}) k")
    vacuum = background.submit(owner.execute, "VACUUM (INDEX_CLEANUP on) t")
    time.sleep(1) if connect is primary else vacuum.result()
    # A vacuum does not wait for its log to be saved.
    primary().execute("INSERT INTO t VALUES (0)")
    answer = code_of(lambda: 1 + db.execute("FETCH ALL c").rowcount)
    db.close()
    vacuum.result()
    assert answer in ("no error, but 16", "40001"), answer


def controls() -> None:
    read_beside(400, primary)
    read_beside(0, replica)


def after_a_split() -> None:
    read_beside(400, replica)


run(controls, after_a_split)
