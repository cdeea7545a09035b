"""A concurrent drop waits for those who use the index on the primary, and for nobody on a replica."""

import time

from replicas import background, code_of, one, primary, replica, run, same


def count_beside(ddl: str, connect) -> str:
    owner, first, second = primary(), primary(), primary()
    owner.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (k int); CREATE INDEX by_k ON t (k); INSERT INTO t VALUES (1)")
    owner.execute("VACUUM")
    db = connect()
    same(one(db, "SET enable_seqscan = off; PREPARE q AS SELECT count(*) FROM t WHERE k = 1; BEGIN; EXECUTE q"), 1)
    # Transactions that overlap keep the DDL in each of its waits.
    first.execute("BEGIN; TABLE t")
    running, answer = background.submit(primary().execute, ddl), "no error, but 1"
    for n in range(2, 6):
        time.sleep(0.3)
        second.execute("BEGIN; TABLE t")
        first.execute("COMMIT")
        first, second = second, first
        time.sleep(0.3)
        owner.execute("INSERT INTO t VALUES (1)")
        if (answer := code_of(lambda: one(db, "EXECUTE q"))) != f"no error, but {n}":
            break
    for it in db, first:
        it.close()
    running.result()
    return "right" if answer in (f"no error, but {n}", "40001") else f"{answer} for {n}"


def dead_indexes(connect) -> None:
    same([count_beside(f"{it} INDEX CONCURRENTLY by_k", connect) for it in ("DROP", "REINDEX")], ["right"] * 2)


def on_the_primary() -> None:
    dead_indexes(primary)


def on_the_replica() -> None:
    dead_indexes(replica)


def a_revoked_right() -> None:
    owner = primary()
    owner.execute("CREATE ROLE u LOGIN PASSWORD 'p'; CREATE TABLE secret AS SELECT 1 n; GRANT SELECT ON secret TO u")
    alone, in_block = replica(user="u", password="p"), replica(user="u", password="p")
    alone.execute("PREPARE q AS TABLE secret; EXECUTE q")
    in_block.execute("PREPARE q AS TABLE secret; BEGIN; EXECUTE q")
    owner.execute("REVOKE SELECT ON secret FROM u")
    owner.execute("UPDATE secret SET n = 2")
    same([code_of(lambda db=db: one(db, "EXECUTE q")) for db in (alone, in_block)], ["42501"] * 2)


run(on_the_primary, on_the_replica, a_revoked_right)
