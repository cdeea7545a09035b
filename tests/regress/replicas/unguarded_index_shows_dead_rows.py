"""A scan copies a leaf's entries, and later asks the visibility map about each. Here no pin keeps a vacuum from coming between."""

from collections.abc import Callable

from replicas import Session, background, code_of, one, primary, replica, run, same, until

BY_INDEX = "SET enable_seqscan = off; SET enable_bitmapscan = off"
POINTS = "SELECT p FROM t WHERE p <@ box '(0,0),(999,999)'"
NEAREST = "SELECT p FROM t ORDER BY p <-> point '(0,0)'"


def read_beside(index: str, query: str, connect: Callable[[], Session], meanwhile: Callable[[Session], None]) -> None:
    owner = primary()
    owner.execute(f"""DROP TABLE IF EXISTS t; CREATE TABLE t (k int, p point, pad char(900)) WITH (autovacuum_enabled = off);
        CREATE INDEX i ON t USING {index}; INSERT INTO t SELECT k, point(k, k), '' FROM generate_series(1, 48) k""")
    owner.execute("VACUUM t")
    owner.execute("DELETE FROM t WHERE k + 0 > 16")
    # The rows are pruned and their entries stay, so the vacuum that follows is in the way of no snapshot.
    pruned = "SELECT count(*) FROM generate_series(2, 5) n WHERE NOT EXISTS (SELECT FROM heap_page_items(get_raw_page('t', n)) WHERE lp_len > 0)"
    until("they are pruned", lambda: owner.execute("VACUUM (INDEX_CLEANUP off, TRUNCATE off) t") and one(owner, pruned) == 4)
    with connect() as db:
        db.execute(BY_INDEX)
        assert "Index Only Scan" in one(db, f"EXPLAIN {query}")
        db.execute(f"BEGIN; DECLARE c CURSOR FOR {query}")
        db.execute("FETCH 1 c")
        meanwhile(owner)
        # A vacuum does not wait for its log to be saved.
        owner.execute("UPDATE beat SET n = n + 1")
        answer = code_of(lambda: 1 + db.execute("FETCH ALL c").rowcount)
    assert answer == "no error, but 16" or (answer == "40001" and connect is replica), f"{index}, {query}, {connect.__name__}: {answer}"


def vacuum(owner: Session) -> None:
    owner.execute("VACUUM (INDEX_CLEANUP on, TRUNCATE off) t")


def half_drop_and_vacuum(owner: Session) -> None:
    """The drop waits twice for those who use the table. Once it has given the index up, no vacuum looks at that."""
    first, second, dropper = primary(), primary(), primary()
    waits = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'virtualxid'"
    first.execute("BEGIN; LOCK t IN ACCESS SHARE MODE")
    drop = background.submit(code_of, lambda: dropper.execute("DROP INDEX CONCURRENTLY i"))
    until("it waits", lambda: one(owner, waits))
    second.execute("BEGIN; LOCK t IN ACCESS SHARE MODE")
    first.execute("COMMIT")
    until("it waits again", lambda: one(owner, "SELECT NOT indislive FROM pg_index WHERE indexrelid = 'i'::regclass") and one(owner, waits))
    dropper.cancel()
    same(drop.result(), "57014")
    second.execute("COMMIT")
    vacuum(owner)


def control() -> None:
    primary().execute("CREATE EXTENSION pageinspect; CREATE TABLE beat AS SELECT 0 n")
    read_beside("gist (p)", POINTS, replica, lambda _: None)


def without_pins() -> None:
    for connect in (primary, replica):
        for index in ("gist (p)", "spgist (p)"):
            for query in (POINTS, NEAREST):
                read_beside(index, query, connect, vacuum)


def of_an_index_that_is_given_up() -> None:
    read_beside("btree (k)", "SELECT k FROM t ORDER BY k", replica, half_drop_and_vacuum)


run(control, without_pins, of_an_index_that_is_given_up)
